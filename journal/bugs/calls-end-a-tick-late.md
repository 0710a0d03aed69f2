# calls-end-a-tick-late: a call that has no answer ends up to 10 ms after its deadline

**Status.** Fixed in 0.3.0.

**Found by** the outside check, in its first run after its judge stopped excusing 60 ms (seed 79001, `kill_majority`).

**How it shows.** Refusals came 1 to 10 ms after the deadline, and 6 in the median, also where no stall was measured. Nothing is lost.

**Cause.** `ShardSession` looks at its deadlines in each tick of `ShardSessions`. That comes every 10 ms, and every 50 in a program with work at 400 shards.

**Fix.** A loop has one timer for the earliest deadline that may fall before its next tick. It fires at most once a millisecond, and a long queue is still gone through less often, by a microsecond for each request.

**Test.** `DeadlineGrainTest.atOnce`.

**Cost.** About one more timer a second for each busy shard, which was not measured. An answer that comes just after the deadline is no longer taken.
