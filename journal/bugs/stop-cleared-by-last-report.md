# stop-cleared-by-last-report: a stop was cleared by the last report of a node that had just died

**Status.** Fixed.

**Found by** a new test.

**How it showed.** With protocol 9 in force, a zone died in the instant that another node began to stop. The stop was cleared before the zone counted as absent, so its members were not dropped, and the shards then waited for it.

**Cause.** `StopChecks` waits for a report from every node since the question. One that was already on its way counted. `safe-to-stop` shares that wait.

**Fix.** A report counts only if it comes 20 ms after the question. One that is held up for longer still passes, as does a node that dies just after the answer.

**Test.** `ZoneOutageTest.whileItsRepairIsHeldOffNoZoneEverHasAMajority` fails without the fix, in its seventh seed.

**Cost.** A stop takes 20 ms longer on average.
