# tester-gc-2: a cycle whose shards were all absent was kept for ever

**Status.** Fixed.

**Found by** a tester, and by the simulator

**How it showed.** Shards that had come back were never collected, and new ones never opened.

**Cause.** The first fix of [tester-nodes-1](tester-nodes-1.md) kept such a cycle, as there seemed to be nobody to go on with. That special
case was there only so that `OverdueReportTest` would pass as it stood, and the simulator's tests were not run again after it was added.

**Fix.** The special case is gone: a cycle is abandoned whenever one of its shards is absent. `OverdueReportTest` had asserted that a cycle
waits 35 s for stuck logs, which was the bug. It keeps that case with a coordinator that is patient enough, and has a second with the usual
one. No lease may be lost in either.

**Tests.** `StuckLogTest.aCycleWhoseShardsAllStickMakesWayForThoseThatAreBack`, and seed 5 of `SimulationTest`.

**Cost.** None.
