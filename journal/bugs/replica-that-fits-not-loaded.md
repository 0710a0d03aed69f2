# replica-that-fits-not-loaded: a node with several loops and a little less memory waits 30 s to load a replica that fits

**Status.** Open.

**Found by** an independent check.

**How it showed.** Nodes with two loops held 130 MB, all in one shard. One was restarted with 240 MB in place of 256. It said that the shard "stays on the disk, since the node has too little memory", and was not ready for 35 s, against 7 s with one loop.

**Cause.** `HostedGroups` gives each loop a part of the memory by its number of shards (`LoopLayout.partOfFound`), whatever their sizes.

**Fix.** None yet. Give all loops one shared limit, or divide by the bytes of each loop's checkpoints and logs. In a trial each loop had the whole limit, and the test passed. That was not kept, since a node could then load several times its memory.

**Tests.** `ShortOfRoomTest.soDoesOneWithTwoLoops`, which is expected to fail. The one before it has one loop, and passes.

**Cost.** None.
