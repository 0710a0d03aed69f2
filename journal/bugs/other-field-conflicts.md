# other-field-conflicts: a read of one field conflicts with a transaction's write of another

**Status.** Open.

**Found by** an independent check.

**How it showed.** A `transactOnce` read a vessel's capacity, which never changes, and wrote an order on another shard. Another program's transactions over two shards set the vessel's position. 22 of the first's 277 got `ConflictException`.

**Cause.** A prepared write locks its whole object (`Edits`), and any shared lock keeps out a write to any field (`Mutator.movable`). Claims to write are for whole objects too. So a reader of one field is spared only by adds to the others, or by writes at the home.

**Fix.** None yet. One attempt had `transactOnce` wait for its turn and send the same commit again, whenever it had met only a lock or a claim. The test passed. But a shard does not say which field a lock is for, so the call also waited for a stalled rival for the same field, where it now fails at once. Two tests of `CommitSceneTest` require that, so it was not kept. What is left is to lock and claim single longs and references for writing, as is done for adds. It changes what a log record does.

**Tests.** `OthersLocksTest.norWithAWriteOfAnother`, which is expected to fail. The one before it adds to the other field, and passes.

**Cost.** None.
