# withdrawn-pre-vote: a member that had given way still split the vote

**Status.** Fixed.

**Found by** the simulator.

**How it showed.** `PauseTest` failed once founding took a little longer, and so gave its seeds other schedules. With answers of up to 20 ms, 8 of 600
pauses had a call that waited over 580 ms, both before that change and after it.

**Cause.** Of two members whose pre-votes cross, the later withdraws. But its timer had it ask again 30 ms after its first try, and the late answer to that first try then
made it a candidate too. The split cost a second election.

**Fix.** A member that withdraws from its first try waits a fifth of the election time before its next.

**Tests.** `PauseTest`, unchanged. Now 6 of 600 are over. Not all slow seeds had this cause: see [slow-failover](slow-failover.md).

**Cost.** Up to 60 ms, once, if the other member's election fails.
