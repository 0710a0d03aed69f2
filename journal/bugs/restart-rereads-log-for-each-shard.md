# restart-rereads-log-for-each-shard: a restart read the log once for each shard

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, on real processes.

**How it showed.** A node with 16 shards and 3 GB of files read 23 to 34 GB, and took 29 to 122 s to be ready.

**Cause.** Each group read through the shared log by itself, and the reader kept only its latest read.

**Fix.** `JointReplay` keeps the groups together, and `ReadWindows` keeps what was read last. The node now reads 6 to 9 GB, of which the check at its start is about 3, and is ready in 12 to 16 s where it took 29 to 34. [The first attempt failed](../returning-node.md#choices).

**Tests.** `ReturningNodeTest.itReadsItsLogOnceForAllItsShards`. The endless reader of `LogReaderTest` now has more entries than the reader keeps, or it would never need the disk.

**Cost.** See [the design](../returning-node.md).
