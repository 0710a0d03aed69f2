# view-hangs-up-on-hints: a view server that had been slow closed its reader's connection

**Status.** Fixed.

**Found by** the outside check's `view_server_fails`, in the server's log.

**How it showed.** After a pause the server logged "GET_HINTS is not for a shard", and closed the link. The reader dialled again and repeated its reads, so no answer was wrong.

**Cause.** A client whose shard is silent asks its members whether the objects have moved (T8). A node answers that itself, and `BackupHeap` gave it to the shard.

**Fix.** `BackupHeap` ignores the question, since there is no other member to go to.

**Tests.** The simulator now pauses the view server, and fails if it complains. The bug is planted under this name.

**Cost.** None.
