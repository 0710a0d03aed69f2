# shrunk-cluster-runs-out-of-heap: after a drain, leases and prepared transactions ran nodes out of Java heap

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Seven nodes of 1 GiB were drained to three. With 65,536 leases and 14 prepared transactions of 1 MB on each shard, all three exited with `OutOfMemoryError`, and again at their restart.

**Cause.** That of [leases-end-smaller-nodes](leases-end-smaller-nodes.md).

**Fix.** The same. A prepared transaction counts for its locks and its effects.

**Tests.** `TableSpaceTest` and `CrowdedRestartTest`. The script passes, once its own client says version 10 in its hello.

**Cost.** On a crowded node, fewer large transactions can be prepared at once. One that was larger than the shard's whole share [was refused for good](finish-upgrade-bars-transaction.md), at first.
