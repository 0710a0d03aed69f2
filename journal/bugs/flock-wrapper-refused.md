# flock-wrapper-refused: a node would not start under a script that locks its data directory

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** `flock -n DATA driftwood node --data DATA` exited, saying that another node had the directory. The last release ran.

**Cause.** The fix of [deleted-lock-file](deleted-lock-file.md) took an `flock` on the directory, and could not tell a script's from a node's. It also took any error of that call to mean that the directory was in use.

**Fix.** `Flock` is deleted. A node locks a second file, `in-use`, as it does the first. Java can lock a directory itself only for sharing, which keeps nobody out. To lock one of the data files would not last, since closing any channel on a file gives up its lock.

**Tests.** `DirectoryLockTest.aNodeOpensADirectoryThatItsStartScriptHasLocked`. The earlier fix had written over `aRefusedSecondOpeningKeepsOtherProcessesOut`, which is back.

**Cost.** One more empty file in a data directory. If both are deleted under a running node, a second node is not kept out.
