# costly-frame-deposes-leader: one frame of calls that have just become costly can cost an election

**Status.** Open.

**Found by** the simulator, as what is left of [costly-flood-deposes-leaders](costly-flood-deposes-leaders.md).

**How it shows.** Calls of 0.1 ms became 50 times as costly under load. On 4 of 16 seeds a leader was deposed, though no call failed and the flood then went on as it should. It was not tried on real processes.

**Cause.** A frame is one record of the log, and is applied in one turn. Those that are in flight at the change were sized for cheap calls, and one of 60 requests then takes the 300 ms of an election.

**What is left to try.** Let applying stop between the requests of a frame, which needs the reply and the session to be kept half made. The simulator charges for a whole frame as it is answered, so it must first learn to charge for each request. A fixed small frame would bound the turn too, but a session has only 32 in flight.

**Test.** `CreditTest.callsThatTurnCostlyInAFloodDeposeNoLeader`, which is expected to fail.
