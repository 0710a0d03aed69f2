# dead-channels-take-all-client-room: sends to many channels of a dead shard got all large calls refused

**Status.** Fixed. It was in no release.

**Found by** an independent check.

**How it showed.** Transactions sent 20 KB to any of 5,000 channels of a shard with no majority. A third of the program's writes of 2 KB to a healthy shard were refused.

**Cause.** The fix for [dead-shard-takes-all-client-room](dead-shard-takes-all-client-room.md) kept a reserve for the ways that held little. Each channel was a way of its own, so they all held little, and together took the reserve.

**Fix.** A request counts in three groups: by its channels and shards, by its shards, and by its only shard, if it has just one. The last two keep sends apart from other calls. To hold little in the first reaches a third of the reserve, in the second two thirds, and in the last all of it. To count by shard alone was rejected, since one full channel would get sends to its neighbours refused.

**Tests.** `QueueLimitsTest.soDoesWhatWaitsForManyChannelsOfOneShard`.

**Cost.** Three counts, and not one, for each request of 1 KB or more. That was not measured. Thousands of full channels can still get large sends to their shard's other channels refused.
