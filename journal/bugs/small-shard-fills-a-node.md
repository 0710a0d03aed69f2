# small-shard-fills-a-node: a shard that is sent as entries can fill a node that is nearly out of disk

**Status.** Open.

**Found by** reading, as the part of [repair-fills-a-healthy-node](repair-fills-a-healthy-node.md) that its fix misses.

**How it showed.** In the simulator, a repair sent a small shard to a node with less room than that, and the node then acknowledged nothing for any shard.

**Cause.** A node weighs only a copy. While a leader still has its whole log, which is so only for a small shard, a new member is sent that instead.

**Fix.** None yet. A new member could always be sent a checkpoint first.

**Tests.** `ShortOfRoomTest.norOneThatIsSentTheShardAsEntries`, which is expected to fail.

**Cost.** None.
