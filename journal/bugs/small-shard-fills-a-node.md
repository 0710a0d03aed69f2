# small-shard-fills-a-node: a shard that is sent as entries can fill a node that is nearly out of disk

**Status.** Fixed.

**Found by** reading, as the part of [repair-fills-a-healthy-node](repair-fills-a-healthy-node.md) that its fix misses.

**How it showed.** In the simulator, a repair sent a small shard to a node with less room than that, and the node then acknowledged nothing for any shard.

**Cause.** A node weighs only a copy. While a leader still has its whole log, which is so only for a small shard, a new member is sent that instead.

**Fix.** A learner with an empty log is sent a copy, which its node weighs, if the state is larger than the least slack that a node keeps: 1 MiB. A leader that has no checkpoint writes one first.

A first trial sent every such learner a copy. Two cases of `RepairPaceTest` then failed, since they expect a tiny state to go as entries. A threshold of one segment, 16 MiB, would not do, because a node that is short of room has smaller segments than its leader.

**Tests.** `ShortOfRoomTest.norOneThatIsSentTheShardAsEntries`.

**Cost.** The first repair or move of a young shard waits for one checkpoint. No format changes. A leader of the last release still sends entries.
