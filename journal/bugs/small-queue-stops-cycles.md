# small-queue-stops-cycles: cycles keep being given up if the barrier's queue is tiny

**Status.** Open.

**Found by** the simulator, in seed 7005571: "cycles do not complete under load". It has not been seen on real processes. Since the schedule changed for 0.2.0, the seed fails with "cycles stop in a clean outage", which has not been traced anew.

**Cause.** The seed's queue holds 10 references, where production's holds two million. An earlier trace blamed its overflows, each of which gives a cycle up.

**Why it is open.** These were worked through on paper, and none was built:

- *Hold the write back, as G9 does.* One that cuts more than the whole queue holds overflows an empty one too.
- *Let one entry overdraw the queue.* Sorting, decisions and frees add to it unasked, so the next of them would give the cycle up. The overdraft would have to last, which is only a larger queue. A leader that raised its bound after an overflow would pass the test in the same way, and do nothing in production.
- *Have the object's marks acknowledged first, so that the write queues nothing (G16).* That holds only after TRACE. Until then the write would have to wait for every program's report, against promise 5.

The barrier must either remember each reference or delay the write, so within a bound that is smaller than one write's cuts, giving up is what is left. In production that takes a frame which removes over two million references, in every cycle.
The same reading found [a case that needs far less](decisions-overflow-queue.md), which is fixed.

**The test's past.** The scene was once eased so that the seed passed. A second reader judged that looser, and it is [restored](../reviewing-the-checks.md).

**Test.** `BarrierQueueTest.evenIfEachWriteCutsMoreThanTheQueueHolds` is expected to fail. It needs no lucky seed: each write cuts 40 remote references. The same scene passes with production's queue.
Seed 7005571 passes on the schedule of 0.3.0, with no fix, and `FailingSeedsTest` now enforces that.
