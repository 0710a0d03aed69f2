# salvage-overlooks-unnamed-index: a salvage's report overlooks the damaged index of a map with no name

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** After a salvage that took shards back, searches in 11 of 60 maps from `HeapMap.create` found fewer entries than scans. No call failed, and the report named none of them.

**Cause.** `DamageSurvey` looks only at collections that a named root points to. After a loss, `find` checks for extra entries, but can't see missing ones.

**Fix.** A search no longer depends on the report. The reference of an index's root shows whether it is older than the latest loss. If so, `open` looks up every entry's keys in it, and checks that every leaf of the map has its bit.
If one is missing, or a part can't be read, the map opens, but each search throws until the index has been dropped and built again.

To list all maps in the report was weighed, but leaves a wrong answer for whoever does not act on it. To rebuild at `open` would break the searches of other programs, and can't be done in a backup.
The report still names only maps that have a name.

**Tests.** `IndexFromBeforeALossTest.oneThatLacksAnEntryIsNotSearchedUntilItIsBuiltAgain` and `norIsOneThatWritersWouldNotKeep` fail without the fix. They replace the test that expected the report to name such a map.

**Cost.** Each `open` of an index from before a loss reads its whole map, until the index is built again. If the latest founding lost nothing and an earlier one did, that holds for every index.
One lost part of a map stops all searches of its older indexes.
