# security-2: small writes to large objects during a checkpoint doubled a node's memory

**Status.** Fixed.

**Found by** review.

**How it showed.** A program added to 800 arrays of 1 MB in turn. During a checkpoint all three members copied the whole shard in one turn.
Leaders were deposed, and nodes with 500 MiB to spare exited.

**Cause.** A snapshot copied a whole object to save 8 bytes of it. And nothing bounded the copies that waited to be written: a backlog only
made the checkpoint hurry.

**Fix.** Of an object over 1 KiB a snapshot saves only the words that change. And a member applies nothing, on either thread, while a
checkpoint has 96 MiB of copies to write, which covers rewrites and sweeps too. No outcome depends on either.

**Tests.** `CheckpointCopiesTest`, `CheckpointBacklogTest`, and cases of `HeapTest` and `AsyncApplierTest`.

**Cost.** Writes that rewrite large objects faster than the disk takes a checkpoint now wait for it.
