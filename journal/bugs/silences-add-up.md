# silences-add-up: a program's silences on either side of an outage of the directory added up

**Status.** Fixed.

**Found by** reading the first fix of [dead-programs-outlast-restarts](dead-programs-outlast-restarts.md). No release had it.

**How it showed.** In a test, a program with a lease of 20 s was silent for 14 s, tried to renew while the directory had no majority, and was then silent for 12 s. It was expired. It was not tried on real processes.

**Cause.** A new coordinator counted on from the logged silence, however long nobody had been listening.

**Fix.** The record of silences names its term. A successor counts on from it only if a node has seen that term's coordinator serve within 2 s and a heartbeat of its own start. The nodes' absences carry that age already. Otherwise it counts afresh, which only lengthens a lease.

**Tests.** `ProgramsTest.silencesOnEitherSideOfAnOutageOfTheDirectoryDoNotAddUp` fails without the fix.

**Cost.** Eight bytes in a record of protocol 10. After a slow failover, a dead program lasts for another lease.
