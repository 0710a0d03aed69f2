# collector-3: a pause of the nodes expired a program that never stopped renewing

**Status.** Fixed.

**Found by** review.

**How it showed.** The nodes stood still for 40 s while a cycle waited for reports. When they went on, a program was expired for having owed
one.

**Cause.** `OverdueReports` counted all time against the program unless a check of the shards had been slow, and a pause came before any
check.

**Fix.** Only the time between two prompt answers of the shards counts. A late answer starts it afresh, whether a shard or the coordinator
stood still.

**Tests.** `PausedCoordinatorTest`.

**Cost.** Once reports take over a second, each shard logs a small entry every second. A program that never reports is expired up to a
second later.
