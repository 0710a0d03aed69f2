# Getting the peak rate back

**Decision.** Remove work from the nodes, and add no tuning of the JVM. A conflict is no longer thrown, more cache misses overlap, fewer objects take blanks,
replication makes less garbage, and a steady load makes no array over 256 KiB.

**The problem.** After transactions and the bounds, searches on one machine found 162,500 replans a second, against 162,500 to 240,000 at `1c855ed`
([replan-round-trips.md](replan-round-trips.md)).
