# tester-programs-3: a program was not told that its collection had been deleted

**Status.** Fixed.

**Found by** a tester

**How it showed.** A watch of a named map waited for ever on its old value. And a program that had rejoined was told "expired" by every call
on the map, so the advice to open a new scope never ended.

**Cause.** Only calls looked at the root, and reopening used the wrong exception.

**Fix.** The watch was mended with [collections-21](collections-21.md). Reopening now throws `ClosedException`, as any other call does.

**Tests.** `DeletedCollectionTest.aWatchThatIsWaitingIsTold` and `aProgramThatHasRejoinedIsToldTheSame`.

**Cost.** None of its own.
