# waiting-commits-outgrow-heap: commits that create or send filled the Java heap while they waited

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** With the nodes paused, a program with 448 MiB made asynchronous transactions of 20 KB. It died of `OutOfMemoryError` after about 19,000, and none had been refused.

**Cause.** Such commits wait for blanks, or in a line of sends, before they reach a shard's queue. Those waits were bounded only in number, and only plain calls were counted against the client's share of the heap.

**Fix.** A commit's writes and new objects are counted as a plain call's request is, and it is refused when the share is used up. Its room is given back before its caller hears the outcome, so it never stands in the way of that caller's next commit.

**Tests.** `QueueLimitsTest.commitsThatWaitForBlanksAreBoundedInBytesToo`.

**Cost.** One more object, and a pass over the writes, for each commit. That was not measured.
