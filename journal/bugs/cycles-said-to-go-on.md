# cycles-said-to-go-on: `status` said that cycles were going on without some shards, while none could run

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** Three nodes were down, so cycles were partial. One of their shards was forced on, and the nodes came back with left-out copies. `status` said "Cycles are going on without shards 5, 6",
which had leaders, and on its next line that no cycle runs.

**Cause.** The sentence is made from the latest cycle's outage boundary, which only the next cycle renews.

**Fix.** It is left out while no cycle may begin (`CycleProgress.isHeldUp`).

**Test.** `LeftOutCopiesTest.statusDoesNotSayThatCyclesGoOn`, which fails without the fix.

**Cost.** None.
