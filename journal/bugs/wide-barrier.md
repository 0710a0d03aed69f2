# wide-barrier: the global barrier passes over a very wide object at one go

**Status.** Open.

**Found by** review.

**How it showed.** On a shard of 5 million objects, shrinking one of 262,143 scattered references during a mark took 5 ms of processor time
on a quiet machine, and 20 on a crowded one or the first time. A transaction's decision may do that to four. TRACE with a full outbox took
2.5 ms, and 16 the first time. In a shard of 64 million slots, a batch of marks that is first to touch every chunk of a bitmap takes 1 ms,
and 5 the first time.

**Cause.** What the barrier catches is replicated state, and must be there when the entry has been applied. That is about 20 ns for each
edge.

**Fix.** Not made. The edges could wait in a queue, as [the local trace's](long-pieces.md) now do. But checkpoints, a new leader and the
termination test would each have to allow for it, and a slip there frees live objects.

**Tests.** `WideObjectTest.theGlobalBarrierTakesItInPieces`, expected to fail.

**Cost.** None.
