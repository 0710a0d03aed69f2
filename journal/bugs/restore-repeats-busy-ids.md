# restore-repeats-busy-ids: a restored cluster can still repeat an id that was given out after its backup

**Status.** Open.

**Found by** working out what the fix of [restore-repeats-ids](restore-repeats-ids.md) misses.

**How it shows.** An id that was kept outside the heap, of an object that was made after the backup, names another object in the restored cluster. It takes a backup from before protocol 10 was in force, or a slot that was reused more often since the backup than the restore skips. That is at least 65,535 times for data that has never been restored, and up to a quarter less with each restore in a row.

**Cause.** A backup can't know what its cluster did later, and a reference has no bits left for the cluster that gave it out.

**What has been fixed.** A shard that was opened after the backup had its number, and so its ids, given out again. The map now says that a cluster was founded on another's data, and its new shards skip generations too (`AddedShardTest`). The simulator judges those shards again.

**What is left to try.** A restore of an older backup could rewrite the generations in its files as it copies them. The rest needs wider references.

**Test.** `AdoptionTest.h9NorThoseOfASlotThatWasUsedVeryOftenAfterTheBackup`.

**An unfinished attempt** had `restore` rewrite the generations in a protocol 9 backup's checkpoints. It was never run, so that is still left to try.
