# crash-beside-stopped-node: a crash beside a dead zone and a stopped node leaves shards waiting for the zone

**Status.** Open.

**Found by** an independent check.

**How it showed.** A shard is on A, B and C. C's zone was killed, and B was stopped gracefully 5 s later. At 40 s A crashed and restarted, and then B returned. The shard waited for C. In a directory of five, a crash of B's sponsor does the same. It is a regression, caused by R10.

**Cause.** The stop no longer drops C, and after it there is no majority with which to drop C at 30 s. B's farewell was only in A's memory.

**Fix.** None yet. Three were weighed, and none was built.

- To drop C at the stop is R9, and brings back both of its bugs.
- To keep the farewell on a disk loses data. C may return, A and C confirm writes without B, C fall silent, and A be put back to a snapshot. A and B then have just the disks that they have here, so a rule that goes on here loses those writes, with only one old disk. So once B has left, either C can stand in for B, or A can crash, but not both.
- B could stay until C's grace period is over, and C is dropped. That is safe, but it takes up to all of the 30 s that a stop is allowed, and nodes that are stopped in turn would again drop the first, unless its farewell exempted it. This is the one left to try.

R10 stays, since the old bugs were worse. [pause-beside-a-stop](pause-beside-a-stop.md) took only one stop beside a short pause, and [skewed-stop-needs-salvage](skewed-stop-needs-salvage.md) ended in a salvage. This one takes a zone's outage and two more nodes down at once, loses nothing, and ends when the zone is back or with `recover --gone`.

**Tests.** `ZoneOutageTest.afterTheGracePeriodANodeCanCrashThoughItsPartnerIsStillStopped` is expected to fail.

**Cost.** None.
