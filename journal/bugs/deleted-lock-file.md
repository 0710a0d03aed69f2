# deleted-lock-file: a second node could use a data directory once its lock file was deleted

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** After `lock` was deleted under a running node, a second process got past the lock. With the same address, both would have written the same files.

**Cause.** The lock was on the file, and the second process made a new one.

**Fix.** A second file, `in-use`, is locked too. An `flock` on the directory came first, and caused [flock-wrapper-refused](flock-wrapper-refused.md) and [latin1-directory-refused](latin1-directory-refused.md). To make the file again when it is missed would leave a gap for as long as the node was paused. The first file stays, for earlier releases.

**Test.** `DirectoryLockTest`.

**Cost.** One more empty file. To delete both still lets a second node in.
