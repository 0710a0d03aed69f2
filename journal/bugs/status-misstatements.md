# status-misstatements: `status` named a link from a node to itself, and counted the whole heap as growth

**Status.** Fixed.

**Found by** trying the product as a new user would.

**How it showed.** Once it said that the link between node 3 and node 3 was down. After a restart of the cluster it said that, while a program was silent, the heap had grown by all that it held.

**Cause.** A node reaches its own address by a link like any other, and may try a relay for it when that falls silent; the stall itself was not reproduced. And the coordinator's first
sum of the shards left out those that had no leader yet, so their sizes arrived as growth.

**Fix.** A node notes no detour from itself. Growth is counted for each shard from the first size that is heard of it.

**Tests.** `CrowdedRelayTest.aNodeReportsNoCutBetweenItselfAndItself` and `DeadPlannerSceneTest.whatTheHeapHeldBeforeARestartIsNotCountedAsGrowth`. The second passed on the old code
until its disks were made slow, so that the coordinator was back before the shards.

**Cost.** None.
