# wide-writes-wait: writes that cut very many references wait for the collector

**Status.** Open.

**Found by** an independent check, which compared the limits of guarantee 5 with the promise.

**How it showed.** These are the remains of [shuffled-wide-object](shuffled-wide-object.md) and [wide-barrier](wide-barrier.md). During a mark, a program that has cut over half a million references has its next wide write held back, for up to 1.5 s. And the first such write in a node's life takes 11 to 16 ms.

**Cause.** The barrier's queue has a bound, and a cycle that overflows it is lost, so G9 holds writers back from a quarter of it. The first write runs interpreted code.

**Fix.** None yet. With the rule deleted, a dozen wide writers lost the cycle. A writer that outruns the marks for ever must wait, or cost the cycle, or take memory without bound. But a burst need not wait: the barrier could keep old images, charged to the shard's memory. A node could also run the barrier before it serves. Neither was built.

**Tests.** `FloodedSatbQueueTest.aBurstThatTheQueueHasRoomForDoesNotWait` is expected to fail. The first write has no test, since only a clock shows it.

**Cost.** None.
