# founded-on-one-disk: one failure just after a salvage lost whole shards

**Status.** Fixed. It was in no release.

**Found by** review of the salvage, and then on real processes.

**How it showed.** A salvage said that nothing was lost. One node was killed 3 s after the switch, with the links slowed. A shard that had been whole on three nodes
then ended at entry 381 of 4,939, and a second salvage would have gone on from there.

**Cause.** A [founding](../founding.md) set aside every copy but the best, and filled the others again from that. Nothing can read a copy that is set aside.

**Fix.** A copy that is of the best one's past stays in place, and the node with the next best copy is always a member. Only a copy whose lineage differs is set aside.
A shorter copy is not whole, so it can't go on under the former configuration.

**What is left.** If the best copy is lost while every other is still shorter, `recover --gone` refuses, and a second salvage says that the shard may lose writes.
It loses none that were on two disks, but the copies can't prove that.

**Test.** The simulator interrupts foundings just after the switch, and checks that two disks still have what two had committed. The planted bugs are `founding-one-copy`,
`founding-keeps-other-past` and `founding-short-copy-is-whole`. `FoundingLogsTest` has each kind of copy, and `FoundingPlanTest` the next best one.
