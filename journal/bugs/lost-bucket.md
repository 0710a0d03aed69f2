# lost-bucket: one lost part kept a whole collection of disk format 2 from ever opening

**Status.** Fixed.

**Found by** reading the migration, with a forced recovery in mind.

**How it showed.** `HeapMap.open` threw `LostException` for ever, if a recovery had lost any one bucket of the map. In the first release the other keys had gone on working, so the
conversion made data unreadable. A list whose first branch was lost did the same. And the report at the end of a `salvage` ended with a `BadArgumentException`, if it met a small map
that nobody had opened since its conversion.

**Cause.** The migration read every part, and expected each to exist. The salvage's survey took a hash trie for a B+ tree.

**Fix.** A map is migrated without a lost bucket, and the client logs a warning. A list keeps the reference to its lost branch, so those elements still say that they are lost. The survey walks a trie as a trie.

**Tests.** `FirstReleaseCollectionsTest.aLostBucketTakesOnlyItsOwnKeysWithIt`, `FirstReleaseCollectionsTest.aListsLostFirstBranchTakesOnlyItsOwnElementsWithIt` and
`FirstReleaseCollectionsTest.aSalvageReportsOnThoseThatAreYetToBeMigrated`.

**Cost.** The keys of a lost bucket are now absent, where a look-up used to throw. Nothing records what they were, and today's hash scatters them over the whole tree, so no part of it could stand for them.
