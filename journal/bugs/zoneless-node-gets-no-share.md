# zoneless-node-gets-no-share: a node with no zone relieves nobody in a zoned cluster on one host

**Status.** Fixed.

**Found by** an independent check of the fix of [zoneless-node-shares-host](zoneless-node-shares-host.md). No release has it.

**How it shows.** One machine had nodes in three zones, and a fourth was added with none. It took no replica of any existing shard. Nothing was lost.

**Cause.** `shareUnlabelled` counts it as in every zone of its host at once.

**Fix.** In a cluster of fewer than three hosts, that rule applies only if the host's labelled nodes agree. Where they differ, the labels were already believed before the host, and a node with none is in a zone or a rack of its own, as in the last release.

**Test.** `HostsTest.aNodeWithNoZoneTakesItsShareOfAZonedClusterOnOneHost`, which failed without the fix.

**Cost.** None.
