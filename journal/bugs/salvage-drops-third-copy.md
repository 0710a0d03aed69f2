# salvage-drops-third-copy: a salvage during a move deleted a sound copy before it was replaced

**Status.** Fixed.

**Found by** the simulator's seeds 7013345 and 7015626, and then by an independent check on real processes.

**How it showed.** A shard was moving to a node that died. A salvage without that node founded the shard on two nodes, though three had sound copies.

**Cause.** The first map took the two best copies and the nodes of the placement. The member that the shard was leaving was neither.

**Fix.** Any place that is left goes to a node that has a copy. `restore --without` draws its plan with the same code.

**Test.** `FoundingPlanTest.aMemberThatWasLeavingStaysIfItsSuccessorIsAbsent`.

**Cost.** None.
