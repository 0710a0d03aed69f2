# zoneless-node-gets-no-share: a node with no zone relieves nobody in a zoned cluster on one host

**Status.** Open.

**Found by** an independent check of the fix of [zoneless-node-shares-host](zoneless-node-shares-host.md). No release has it.

**How it shows.** One machine had nodes in three zones, and a fourth was added with none. It took no replica of any existing shard. Nothing was lost.

**Cause.** `shareUnlabelled` counts it as in every zone of its host at once.

**What is left to try.** Apply that rule only if the host's labelled nodes agree. It was kept meanwhile, since without it one host can get a majority of every group.

**Test.** `HostsTest.aNodeWithNoZoneTakesItsShareOfAZonedClusterOnOneHost` is expected to fail.
