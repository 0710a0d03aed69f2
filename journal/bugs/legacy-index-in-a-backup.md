# legacy-index-in-a-backup: an open backup can't be searched by an index that was waiting to be replaced

**Status.** Fixed. It lost nothing and gave no wrong answer.

**Found by** an independent check, on real processes.

**How it showed.** A cluster of 0.1.0 was upgraded, and backed up after `finish-upgrade`, before any program had opened its map again. In that backup, `HeapMap.open` with an `ofEach` index threw `PartlyDoneException`, "a backup can only be read".
Without the index the map opens and reads whole. By the code, the same happens to an index from before a salvage, until a program has built it anew.

**Cause.** Under protocol 11, `IndexUpkeep.prepare` builds a legacy index's successor, and a backup takes no write.

**Fix.** A backup or a view builds no index. A search by one that it lacks, or can't trust, scans the map and works out each value's keys, which gives what the index would if it were built.
To search the legacy index instead would be unsound: under protocol 11 a program may give that name any path, and the heap does not remember the function.

**Test.** `OnlineBackupTest.aMapOpensWithALegacyIndexThatHadNotBeenReplaced`, and `MapViewsTest` for an index that was built after the view.

**Cost.** Such a search takes as long as a scan.
