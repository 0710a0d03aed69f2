# slow-replay: a node that reads its log no faster than it grows never catches up, and may be handed a lead

**Status.** Fixed in 0.3.0.

**Found by** seed 21101114, at `253f0d8d` and `e7596f0b`: "the cluster does not repair itself". [Earlier seeds](../reviewing-the-checks.md#slow-replays) were alike. It has not been seen on real processes.

**How it shows.** After 80 s with no new fault, one node had every entry of its shards, but had up to 24,000 of each still to apply. It led two of them, which served nobody. Nothing was lost.

**Cause.** The seed's disk takes up to 4 ms, its segments are 4 KiB and its cache is 1 KiB, so a member that falls behind reads every entry back, and one read brings few. At `253f0d8d` the node's reader had 14,891 requests waiting, for nine groups.
Nearly all were one shard's, for the entries that its checkpoint repeats, and the oldest had waited 25 s. The group that is nearest to the end of the log gets seven reads in eight, so the others crawl.
A member counts as ready to lead with up to 2 MiB still to apply, whatever that will take. So a shard was handed to this node.

**Wrong guess.** The leader's applied index seemed stuck, as if a read had been lost. Its reads were only seconds old.

**Fix.** [Readiness is judged by time](restarted-node-stalls-its-shard.md), so such a node is handed no lead, and gives up one that it has won. Its groups [share their reads](restart-rereads-log-for-each-shard.md).
A disk that reads more slowly than the log grows still can't catch up.

**Tests.** `ReturningNodeTest`, and `FailingSeedsTest.aNodeWithASlowDiskCatchesUpUnderLoad`. That seed also passed after a mere change of schedule, so it proves little.
