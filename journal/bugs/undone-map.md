# undone-map: a program whose map was of an undone time was refused for ever

**Status.** Fixed.

**Found by** review, as a gap of [whole-cluster-snapshot](whole-cluster-snapshot.md).

**How it showed.** In the simulator, every group moved to new nodes, and snapshots undid that. The program looked only on the new nodes, so nobody could tell it that it had expired.

**Cause.** A node sends its map only if that is the later one.

**Fix.** After 2 s of trouble, and every 2 s from then on, a program asks a seed and a node for their maps, whatever the version. It does not adopt an older one, but its
searches try the members there too (`ClusterMapCache.unlistedMembers`). It leaves out those of another epoch unless it has seen a later one commit, since members that a
forced recovery left out would serve it.

**Tests.** `ProgramAsWitnessTest.oneWhoseMapListsOnlyNodesOfTheUndoneTimeIsExpired`.

**Cost.** While a group that it needs is out of reach, a program fetches two maps every 2 s.
