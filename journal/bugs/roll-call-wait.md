# roll-call-wait: after a shard's full restart, calls to it wait 2 s for another group that is down

**Status.** Open. It breaks promises 6 and 7.

**Found by** a tester, on real processes. It was known as the cost of [running-program-snapshot](running-program-snapshot.md).

**How it showed.** A shard's three nodes restarted, and it was whole again. Two other nodes were paused. A program from before had its first two reads of that shard refused at their deadline of 1 s,
with "shard 1 is out of reach", which was not so. With the default deadline it is a wait of 2 s, once.

**Cause.** A shard that has been through a full restart may have gone back in time, and only another group may be able to tell. So the program first asks every group that it has used (F8, `RollCall`), and waits up to 2 s for them.

**Fix.** None for the wait. Without it a program could be answered from the past, which is worse, and a shorter one would make that likelier. The refusal now says that the shard has restarted, and names the groups that have not answered.

A later idea was that a shard which has been checked against the directory since its restart (F6) could spare the program the roll call. It was not built, since it is unsound. When every node goes back to a snapshot, the directory goes back with the shard, and the check passes. That is the very case that F8 is for, and only the program's memory of another group shows it.
It would be sound if a member of the directory had kept running since before the program's last answer from any group. That takes a new field in two messages, and would not help after a power cut of the whole cluster, which the test makes. It is left to try.

**Tests.** In `ProgramAsWitnessTest`, `itHoldsUpNoCallToARestartedShard` is expected to fail. `theRefusalMeanwhileNamesTheGroupThatIsAwaited` fails without the new words.

**Cost.** None.
