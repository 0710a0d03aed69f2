# small-queue-stops-cycles: cycles keep being given up if the barrier's queue is tiny

**Status.** Open.

**Found by** the simulator, in seed 7005571: "cycles do not complete under load". It has not been seen on real processes. Since the schedule changed for 0.2.0, the seed fails with "cycles stop in a clean outage", which has not been traced anew.

**Cause.** The seed's queue holds 10 references, where production's holds two million. An earlier trace blamed its overflows, each of which gives a cycle up.

**Fix.** None was tried in the product. The scene was once eased so that the seed passed. A second reader judged that looser, and it is [restored](../reviewing-the-checks.md).

**Test.** `BarrierQueueTest.evenIfEachWriteCutsMoreThanTheQueueHolds` is expected to fail. It needs no lucky seed: each write cuts 40 remote references. The same scene passes with production's queue.
Seed 7005571 passes on the schedule of 0.3.0, with no fix, and `FailingSeedsTest` now enforces that.
