# restore-repeats-busy-ids: a restored cluster could repeat an id that was given out after its backup

**Status.** Fixed.

**Found by** working out what the fix of [restore-repeats-ids](restore-repeats-ids.md) misses.

**How it showed.** An id that was kept outside the heap, of an object that was made after the backup, named another object in the restored cluster. It took a backup from before protocol 10 was in force, or a slot that was reused more often since the backup than the restore skips. That is at least 65,535 times for data that has never been restored, and up to a quarter less with each restore in a row.

**Cause.** A backup can't know what its cluster did later, and a reference has no bits left for the cluster that gave it out.

**Fix.** [An id now includes its cluster](../object-ids.md) (H11). `exists`, `get` and `why` refuse another cluster's, and a restored cluster refuses one that names none. The 64 bits can still repeat, but nothing takes them for an object.

Before that, a shard that was opened after the backup was made to skip generations too (`AddedShardTest`). An unfinished attempt had `restore` rewrite the generations in a protocol 9 backup's checkpoints. A founding now switches such shards first, so they skip like any other.

**What no fix can reach.** `d0293a16` kept no record of a restore from a protocol 9 backup, and protocol 10 has no room to keep one across a salvage with a loss. Those clusters still take a bare id. An `ObjectId` is exact there too, and another restore makes the record. A program with the old client checks nothing.

**Tests.** `FoundingPlanTest.aRestoredClusterTakesOnlyItsOwnIdsEvenAfterASalvage`, `SalvageHoldTest`, and every founding in the simulator, which catches the planted `restore-takes-former-ids`. The test that was expected to fail asked that the 64 bits differ, which is impossible. It now shows that they repeat.

**Cost.** In a restored cluster, programs must pass `ref.objectId()` to `exists`, and operators must give `get` and `why` the long form.
