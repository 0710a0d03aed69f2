# crash-beside-stopped-node: a crash beside a dead zone and a stopped node leaves shards waiting for the zone

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A shard is on A, B and C. C's zone was killed, and B was stopped gracefully 5 s later. At 40 s A crashed and restarted, and then B returned. The shard waited for C. In a directory of five, a crash of B's sponsor does the same. It is a regression, caused by R10.

**Cause.** The stop no longer drops C, and after it there is no majority with which to drop C at 30 s. B's farewell was only in A's memory.

**Fix.** When C has been silent for the grace period, A ends its identity and writes a pledge to B on its disk (R11). If the directory has lost its majority, the leaders of the other shards drop C by themselves. [pledges.md](../pledges.md) has the argument, and the options that were weighed: to drop C at the stop, to save the farewell at once, and to have B stay.

**Tests.** `ZoneOutageTest.afterTheGracePeriodANodeCanCrashThoughItsPartnerIsStillStopped` fails without the fix. `FarewellTest.aRunningMemberThatHasPledgedItselfGoesOnWithNobodyElse` catches the planted bug `pledged-and-stayed`.

**Cost.** If C returns after the grace period and B does not, the shard waits for B or for `recover --gone`, as it did in the last release.
