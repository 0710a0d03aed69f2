# dead-shard-takes-all-client-room: calls that waited for one shard or channel got all large calls refused

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Transactions went on creating 20 KB objects on a shard with no majority. The program's writes of 2 KB to a healthy shard were then refused. Sends to a full channel did the same.

**Cause.** The limit on the bytes of all open calls was shared, and only a session's queue had a share of it.

**Fix.** Bytes are also counted by the shards and channels that a call may wait for. Past the limit an eighth more is kept for the ways that hold little. To give each way only as much as is free of the limit itself was rejected, since it would halve the largest burst.

**Test.** `QueueLimitsTest.whatWaitsForOneChannelOrShardLeavesRoomForOthers`.

**Cost.** Open calls can take nine sixteenths of the Java heap, and not half.
