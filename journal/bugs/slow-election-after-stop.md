# slow-election-after-stop: a rolling restart on crowded cores failed calls

**Status.** Fixed.

**Found by** `MaintenanceTest.aRollingRestartFailsNoCall`, once, under a load of six times the cores.

**How it showed.** A call was refused with "shard 1 is out of reach". With the whole test on two cores, and five spinning threads for 7 s from each stop, calls failed at 4 of 32 stops.

**Cause.** Not the farewells, as was first suspected: those stops took about a second. A shard that is down to two voters needs both. When its follower was starved for 600 ms, the leader stepped down.
The election then needed that same follower, but a candidate gave up after 100 to 200 ms, and so threw away the vote that was on its way. The wait only doubled with each term. It took three or four terms, and 4.5 s, to elect the same leader again.

Another wrong guess was that `/ready` came too early. 150 rolling restarts in virtual time, with random pauses and absences on both sides of the grace period, left no shard leaderless for more than 2.6 s.

**Fix.** A candidate waits up to 2.4 s for its votes, unless one is refused or another member asks to lead. A leader that knows from a farewell that nobody can be elected without it waits 1.5 s for its followers, in place of 0.6 s. Only timers change, and no safety rule rests on those.
The longer wait was at first given to every leader of two voters. A coordinator then outlived its partner for long enough to suspend it, and `ZoneOutageTest` found a zone with a majority.
Under the same load, calls then failed at none of 45 stops.
A node that is starved for the whole of a call's deadline still fails that call.

**Tests.** `SlowElectionTest.aCandidateWaitsForAVoteThatIsOnlyLate` and `afterAFarewellTheLeaderOutwaitsAShortPauseOfItsLastFollower` fail without the fix.

**Cost.** If a shard's second node fails while its first is stopped, writes are taken for 0.9 s longer, and so end as unknown and not as refused. The simulator's stop scenes wait longer for a leader to step down, before they require a new one.
