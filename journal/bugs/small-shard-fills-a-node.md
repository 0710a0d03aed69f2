# small-shard-fills-a-node: a shard that is sent as entries can fill a node that is nearly out of disk

**Status.** Open.

**Found by** reading, as the part of [repair-fills-a-healthy-node](repair-fills-a-healthy-node.md) that its fix misses.

**How it showed.** In the simulator, a repair sent a small shard to a node with less room than that, and the node then acknowledged nothing for any shard.

**Cause.** A node weighs only a copy. While a leader still has its whole log, which is so only for a small shard, a new member is sent that instead.

**Fix.** None yet. In a trial, `Progress.rejected` sent a checkpoint to every learner with an empty log, and the test passed. But two cases of `RepairPaceTest` then failed, since they expect such a learner to be sent no copy, and it would change how most small groups are repaired. Left to try: a copy only if the state is larger than a segment.

**Tests.** `ShortOfRoomTest.norOneThatIsSentTheShardAsEntries`, which is expected to fail.

**Cost.** None.
