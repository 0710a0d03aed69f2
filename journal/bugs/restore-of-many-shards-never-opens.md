# restore-of-many-shards-never-opens: a node with hundreds of members spent its turns on its own health

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, on real processes.

**How it showed.** A backup of 400 shards was restored onto three nodes, which had not opened after two minutes.

**Cause.** Until a node is ready, each tick asks for its health. That built every member's status again for each member that was behind.

**Fix.** The statuses are built once.

**Test.** None, since only the time differs.

**Cost.** None.
