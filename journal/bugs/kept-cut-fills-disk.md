# kept-cut-fills-disk: a slow backup of one large shard filled its source's disk

**Status.** Fixed in 0.3.0.

**Found by** an independent check, on real processes. 0.2.0 has it too.

**How it showed.** Three nodes had the advised disk, and one shard took 77% of their memory. Beside steady writes, a backup over a slow link filled each node's disk in turn, and never ended. With one node down and the command killed, every shard stopped for 15 s.

**Cause.** Once its member has written a later checkpoint, a cut is a third copy, beside that one and the reserve. The budget counted it as room that was about to come free, so nothing hurried to trim the log. The guard that should have dropped the cut asked that same figure, and only when it was read.

**Fix.** A kept cut no longer counts as room, so the log is trimmed to fit beside it. If the log has had no room for half a second all the same, the node drops the cut, read or not. The backup then says that it needs more disk or a faster link.
Both scripts of the check now pass.

**Test.** `BackupOnSmallDiskTest`.

**Cost.** Beside such a cut, checkpoints come more often. Where three copies of the shard don't fit at all, its source takes no write for half a second in each attempt, and a backup that is slower than the shard's next checkpoint still fails.
