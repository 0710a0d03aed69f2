# failed-sync-then-restart: a batch whose sync had failed counted as durable after a restart

**Status.** Fixed.

**Found by** an independent check, on a model of a disk with no direct I/O.

**How it showed.** Syncs failed on three nodes, which were restarted. A later power cut left holes in their logs, and all shards were lost.

**Cause.** A start read the batch from the page cache, which called it clean. So the start's sync wrote nothing.

**Fix.** Without direct I/O, a start copies each file of the log and the records, syncs the copy and renames it into place. A checkpoint whose sync failed is never named by the log. Two other ways were weighed: writing in place could tear a confirmed batch, and eviction from the cache is only advice.

At first a node with no room for a copy only warned, which left the bug on a full disk. It now takes the room from its reserve, a file's worth at a time, and refuses to start if that runs out. Deleting the whole reserve would have been simpler, but whatever filled the disk could then take it all.

**Test.** `FileDiskTest.aStartThroughThePageCacheReliesOnNoBlockWhoseSyncMayHaveFailed`, `aStartThroughThePageCacheIsRefusedIfThereIsNoRoomForACopy` and `aCopyTakesItsRoomFromTheReserveOfAFullDisk`.

**Cost.** Without direct I/O, each start writes the whole log once, and fails if any of its files can't be read or copied.
