# followers-fall-behind: under a steady load both followers fell ever further behind, so a failover took many seconds

**Status.** Fixed, once the upgrade is finished.

**Found by** an independent check, at `1c0a2107`.

**How it showed.** On three nodes of two cores, 24 threads each made batches that changed 20 objects of 100 KB. No call failed. After 100 s a kill stopped a shard for 4.5 to 9 s, and a graceful stop for up to 14. Writes ended as unknown. Nothing was lost.

**Cause.** A follower acknowledges at its sync, and nothing slowed a leader for its followers' applying. A node applies two shards' logs on one thread, and each leader has a loop for one. A new leader serves only once it has applied everything.

**Fix** (R14). A voter reckons how long its backlog would take to apply. If that has grown by an election timeout from its least, its acknowledgements say so. While every voter that answers says so, and they are enough to elect, the leader logs one entry in each election timeout.
Credit passes that on to programs. The same check, for 48 s on five cores, once each:

| | entries that the better follower lacked | longest call at the kill | calls before it; the longest |
|---|--:|--:|---|
| before | 244, and growing | 2,832 ms | 17,507; 508 ms |
| after | 21 at most | 496 ms | 14,892; 904 ms |

**Weighed.** To hold writes while no follower is *ready* needs no new message. But that ends only when one has nearly caught up, so followers would idle, and a full restart would stop writes for their whole replay.

**Cost.** A load that fills the leaders gets only as much as one follower can apply: 15% less here.

**What is left.** One follower may still lag without bound beside one that keeps up. After 30 s of that, `status` says that all is well, though `safe-to-stop` refuses. Time spent waiting for the disk is not in the reckoning.

**Tests.** `ReadinessTest.aLeaderDoesNotOutrunAllWhoCouldSucceedIt`, and `votersThatAreGainingOnALongReplayHoldUpNoWrite` against going too far.
