# repair-fills-a-healthy-node: a repair filled the disk of the node that it was sent to

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** The only spare node had 160 MB of disk, and held 45 MB. It was sent a shard of 75 MB, and then acknowledged nothing for its other shards either. No call failed. The last release does the same. `status` also went on listing the suspended node as a voter, which has not been traced.

**Cause.** The node judged the copy by the size of the leader's last checkpoint, 33 MB. The rest came as entries.

**Fix.** A leader announces a copy at the size of its checkpoint or of its present state, whichever is more. The message has the same form, so a follower of the last release gains too, but a leader of that release still announces the checkpoint. A new member also adds the sixteenth by which it will be counted once it is loaded.

To have the planner pass over the node would rest on an old report, and the node would no longer say that it lacks room. To wait for a fresh checkpoint would slow every repair. What is left is [small-shard-fills-a-node](small-shard-fills-a-node.md).

**Tests.** `ShortOfRoomTest.aRepairDoesNotFillANodeThatHasRoomOnlyForAnOldCheckpoint`.

**Cost.** The shard has two copies until some node has room.
