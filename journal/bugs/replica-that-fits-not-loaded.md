# replica-that-fits-not-loaded: a node with several loops and a little less memory waits 30 s to load a replica that fits

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Nodes with two loops held 130 MB, all in one shard. One was restarted with 240 MB in place of 256. It said that the shard "stays on the disk, since the node has too little memory", and was not ready for 35 s, against 7 s with one loop.

**Cause.** `HostedGroups` gives each loop a part of the memory by its number of shards (`LoopLayout.partOfFound`), whatever their sizes.

**Fix.** The loops take from one pool, `RestoreRoom`. To give each the whole limit was tried, and let a node load several times its memory. To divide by the size of each loop's files would be a guess, since a log does not tell how large its state is.

**Tests.** `ShortOfRoomTest.soDoesOneWithTwoLoops`, and `butTwoLoopsTogetherLoadNoMoreThanTheNodeHas`, which fails if each has the whole limit.

**Cost.** None.
