# costly-frame-deposes-leader: one frame of calls that have just become costly can cost an election

**Status.** Fixed.

**Found by** the simulator, as what is left of [costly-flood-deposes-leaders](costly-flood-deposes-leaders.md).

**How it shows.** Calls of 0.1 ms became 50 times as costly under load. On 4 of 16 seeds a leader was deposed, though no call failed and the flood then went on as it should. It was not tried on real processes.

**Cause.** A frame is one record of the log, and was applied in one turn. Those that are in flight at the change were sized for cheap calls, and one of 60 requests then takes the 300 ms of an election.

**Fix.** Applying looks at the clock after every fourth request, and may stop there. All that lasts from one request to the next is in a `RunningFrame`, so reads are served in between, and the reply is the same
wherever a member has stopped. No record does anything else, so the protocol is as it was. A frame of reads had the same fault. It is in no log, so after 50 ms its leader answers the rest BUSY, and the program asks again.

A fixed small frame would bound the turn too, but a session has only 32 in flight. To keep a read half made as well would need a second copy of all that is passed on to other shards.

**The simulator** charged for a whole frame as it was answered. It now charges for each request as it runs. A repeated answer costs as much as before. A request that is refused unread keeps its first cost when calls become costlier,
or a refusal could not shorten a turn.

**Wrong guess.** At first the test failed as before, with turns of 380 ms. Runs with costs have no observer, so nothing was yet being paid for as it ran.

**What is left.** Each leader has 5 ms of a turn to apply in, so 60 on one loop that all meet such frames at once could still take an election's time. That was not tried.

**Test.** `CreditTest.callsThatTurnCostlyInAFloodDeposeNoLeader`, now on four seeds, and `norDoReadsAndWritesThatTurnFarCostlierStill`. `ShortTurnsTest` has a read, a repeat, a failover and a local collection in the middle of a frame.
Two planted bugs go with those.

**Cost.** A look at the clock for every four requests, which was not timed by itself. A leader that stands still for 50 ms within a frame of reads has the rest of it asked again.
