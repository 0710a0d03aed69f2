# long-steps-of-collection: five steps, and the sum over a loop's shards, had no bound

**Status.** Fixed. The waits for the JIT that remain are part of [unexplained-waits](unexplained-waits.md).

**Found by** the benchmark, and by an independent check with 67 million slots and with 61 leaders on a loop.

**How it showed.** Collection took 4 to 12 ms of processor time in one turn.

**Cause and fix.** [slices.md](../slices.md#again-under-load) has each step, and the runs. No record does anything else, so the protocol is as it was.

**Tests.** `TurnBudgetTest`, `CollectionInATurnTest.theLeadersOfOneLoopShareATurnForTheirRecords`, `CommitRacesTest.x3TraceTakesAFullOutboxOverSeveralTurns`, `MarkOutboxTest.batchesThatAreSlowToSendGoOverSeveralTurns`, and two in `TracerTest`.
Time stands still within a simulated turn, so 40 seeds were also run on a build that stopped at random within frames, TRACE and the return of a loan. None failed.

**Cost.** A write behind a record of the collector's may wait for more turns on a loop with many leaders. At 130,000 replans a second, latency and cycles were as in 0.2.0.
