# hasty-recovery: a shard that had gone back to snapshots served for a moment, though the directory was up

**Status.** Fixed, if the coordinator answers within 2 s.

**Found by** review, as a part of gap 2 of [whole-cluster-snapshot](whole-cluster-snapshot.md).

**How it showed.** A shard's three nodes were started on snapshots. They recovered, and had a leader until the next heartbeat's answer stopped them. After a power cut, when the
directory has to recover too, they were usually first.

**Cause.** No recovery waited for a witness (F6), since a shard must be able to restart while the directory is down.

**Fix.** A shard's full-restart recovery waits until the coordinator has answered the candidate's node, once since that started, or else for 2 s from when all members are there.
The answer has what the directory knows the shard to have committed, and no recovery goes on without that. No promise bounds the time of a full restart more tightly, and
a shard that is running, or that holds an election, never waits.

The directory's own recovery does not wait: its witnesses are all the nodes, and no one of them need be up.

**Tests.** Three cases of `SnapshotsTest.aShardThatHasGoneBackWaitsToHearFromTheDirectory` fail without the fix. `aShardThatHasOnlyRestartedGoesOnWithoutTheDirectory` has the bound.
Simulator seeds 2835000 to 2835299 passed with it.

**Cost.** Availability: after a power cut the shards come back a heartbeat or two after the directory, and not with it. While the directory is down, a shard whose nodes restart together takes 2 s longer.
