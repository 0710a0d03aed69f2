# directory-lock: a refused opening gave up the lock on a data directory

**Status.** Fixed.

**Found by** review.

**How it showed.** After a second node in one JVM had been refused a directory, a node in another process could open it beside the first.

**Cause.** A process gives up its POSIX lock when it closes any channel on the file, and the refused opening closed its own.

**Fix.** `DirectoryLock` knows which directories this process holds, and refuses those without opening the file.

**Tests.** `DirectoryLockTest`.

**Cost.** None.
