# failed-sync-then-restart: a batch whose sync had failed counted as durable after a restart

**Status.** Fixed.

**Found by** an independent check, on a model of a disk with no direct I/O.

**How it showed.** Syncs failed on three nodes, which were restarted. A later power cut left holes in their logs, and all shards were lost.

**Cause.** A start read the batch from the page cache, which called it clean. So the start's sync wrote nothing.

**Fix.** Without direct I/O, a start copies each file of the log and the records, syncs the copy and renames it into place. A checkpoint whose sync failed is never named by the log. Two other ways were weighed: writing in place could tear a confirmed batch, and eviction from the cache is only advice.

A disk with no room for a file's copy still has the bug: the node warns, and starts.

**Test.** `FileDiskTest.aStartThroughThePageCacheReliesOnNoBlockWhoseSyncMayHaveFailed`.

**Cost.** Without direct I/O, each start writes the whole log once, and fails if any of its files can't be read or copied.
