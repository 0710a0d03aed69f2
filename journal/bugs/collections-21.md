# collections-21: a program went on writing to a collection whose root had gone

**Status.** Open. It was without end, and is now a window of a second.

**Found by** review.

**How it showed.** Its handles kept the old map alive, so every write was confirmed, for as long as it ran, where nobody else could find it.

**Cause.** A collection looked at its root only when it was opened.

**Fix.** `RootCheck` looks twice a second while the collection is in use, and before the first call after a rest. Calls then fail with `ClosedException`. What is left is up to a second after the removal, or for as long as the roots' shard is out of the program's reach. A call on the client's loop cannot wait, so it is also the first of those after a rest. To close that, each write would have to ask that shard, or hold a lease from it: every collection would then stop with that one shard, against guarantee 6. Nor can the remover fence the leaves, since removing a root is one step, in a transaction too, and the collection may be in use by its `ref()`.

**Tests.** `DeletedCollectionTest`. `aWriteThatCommitsJustAfterTheRemovalIsNotConfirmed` shows what is left, and is expected to fail.

**Cost.** Two reads a second for each named collection in use. The first call after a second's rest waits for one, for at most 0.5 s or a quarter of its deadline.
