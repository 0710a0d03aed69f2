# legacy-index-in-a-backup: an open backup can't be searched by an index that was waiting to be replaced

**Status.** Open. It loses nothing and gives no wrong answer.

**Found by** an independent check, on real processes.

**How it showed.** A cluster of 0.1.0 was upgraded, and backed up after `finish-upgrade`, before any program had opened its map again. In that backup, `HeapMap.open` with an `ofEach` index threw `PartlyDoneException`, "a backup can only be read".
Without the index the map opens and reads whole. By the code, the same happens to an index from before a salvage, until a program has built it anew.

**Cause.** Under protocol 11, `IndexUpkeep.prepare` builds a legacy index's successor, and a backup takes no write.

**Fix.** None. To search the legacy index instead would be a few lines, and was not done: under protocol 11 a program may give that name any path, and the heap does not remember the function. A search could then miss entries, where today it is refused.
It would be sound if `open` first compared the index with the whole map, which is the scan that [was removed](../indexes-are-data.md).

**Test.** `OnlineBackupTest.aMapOpensWithALegacyIndexThatHadNotBeenReplaced` is expected to fail.

**Cost.** None.
