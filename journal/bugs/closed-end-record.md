# closed-end-record: a node that could open no file stopped writing to those that it had open

**Status.** Fixed.

**Found by** `ReadErrorsTest`. The fix of [tester-raft-4](tester-raft-4.md) caused it.

**How it showed.** With the data directories of two nodes out of sight, they acknowledged nothing until those were back. Nothing was lost.

**Cause.** The files of the end record stay open, and are looked up twice a second in case somebody has deleted them. A look that failed counted as a
deletion, so they were closed, and could not be opened again.
The test then failed for a second reason. A node now writes a record every second, which fails too, and status named only the writes.

**Fix.** S6. They are closed only if they are known to be gone or replaced. And status names failing reads beside failing writes.

**Tests.** `OpenFilesTest.oneThatCannotBeLookedUpIsStillWritten`, and `ReadErrorsTest.noFileOpensOnTwoNodesWhileTheThirdCatchesUp`, unchanged. Both
fail without the fix.

**Cost.** None.
