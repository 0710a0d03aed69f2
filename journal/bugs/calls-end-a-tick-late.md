# calls-end-a-tick-late: a call that has no answer ends up to 10 ms after its deadline

**Status.** Open. Release 0.2.0 has it too.

**Found by** the outside check, in its first run after its judge stopped excusing 60 ms (seed 79001, `kill_majority`).

**How it shows.** Refusals came 1 to 10 ms after the deadline, and 6 in the median, also where no stall was measured. Nothing is lost.

**Cause.** `ShardSession` looks at its deadlines in each tick of `ShardSessions`. That comes every 10 ms, and every 50 in a program with work at 400 shards.

**Fix.** None has been tried. One timer for a session's earliest deadline, when that falls before the next tick, should do. It would have to go through a long queue no more often than now, and it changes every seed's schedule.

**Test.** `DeadlineGrainTest.atOnce` is expected to fail, and `withinATick` bounds the bug.
