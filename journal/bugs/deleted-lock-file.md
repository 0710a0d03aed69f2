# deleted-lock-file: a second node could use a data directory once its lock file was deleted

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** After `lock` was deleted under a running node, a second process got past the lock. With the same address, both would have written the same files.

**Cause.** The lock was on the file, and the second process made a new one.

**Fix.** The directory itself is locked too, with `flock`. To make the file again when it is missed would leave a gap for as long as the node was paused. The file stays, for earlier releases and for network file systems.

**Test.** `DirectoryLockTest`.

**Cost.** None.
