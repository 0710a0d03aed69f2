# restart-hands-back-unreplayed-shards: quiet shards went back to a node that had yet to read them

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, on real processes.

**How it showed.** With 16 shards a node and uneven writes, a graceful restart failed up to 1,060 calls. Shards served nobody for up to 16 s.

**Cause.** A quiet shard's few kilobytes lay all over a shared log of gigabytes, and it counted as ready by their size.

**Fix.** [Readiness by time](restarted-node-stalls-its-shard.md). In the same case no call now fails, and the longest took 41 ms.

**Test.** `ReturningNodeTest.noCallWaitsForItsReplay`.

**Cost.** See [the design](../returning-node.md).
