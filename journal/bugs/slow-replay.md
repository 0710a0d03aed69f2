# slow-replay: a node that reads its log no faster than it grows never catches up, and may be handed a lead

**Status.** Open.

**Found by** seed 21101114, at `253f0d8d` and `e7596f0b`: "the cluster does not repair itself". [Earlier seeds](../reviewing-the-checks.md#slow-replays) were alike. It has not been seen on real processes.

**How it shows.** After 80 s with no new fault, one node had every entry of its shards, but had up to 24,000 of each still to apply. It led two of them, which served nobody. Nothing was lost.

**Cause.** The seed's disk takes up to 4 ms, its segments are 4 KiB and its cache is 1 KiB, so a member that falls behind reads every entry back, and one read brings few. At `253f0d8d` the node's reader had 14,891 requests waiting, for nine groups.
Nearly all were one shard's, for the entries that its checkpoint repeats, and the oldest had waited 25 s. The group that is nearest to the end of the log gets seven reads in eight, so the others crawl.
A member counts as ready to lead with up to 2 MiB still to apply, whatever that will take. So a shard was handed to this node.

**Wrong guess.** The leader's applied index seemed stuck, as if a read had been lost. Its reads were only seconds old.

**What is left to try.** Judge readiness by the time that a member needs. Bound the reads that a checkpoint has waiting. Production's cache is 16 MiB and it reads 256 KiB at a time, so it would take a far heavier load there.

**Test.** `FailingSeedsTest.aNodeWithASlowDiskCatchesUpUnderLoad` is expected to fail.
