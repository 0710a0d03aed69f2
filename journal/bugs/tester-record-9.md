# tester-record-9: every named collection stops while the roots' shard is out of reach

**Status.** Open.

**Found by** a tester. It is the price of the fix of [collections-21](collections-21.md).

**How it showed.** With two nodes of that shard down, reads of lists that lay wholly on healthy shards were refused. Promise 6 says that
calls to other shards go on.

**Cause.** Each call asks that shard whether its collection has been deleted.

**Fix.** None keeps promise 6 for both the collection and its root. Cut a writer and its key's shard off from a remover and the roots'
shard. If both calls go on, a write is confirmed after the removal, and is lost. So one must be refused. To refuse the removal would be the
rarer cost. But every change of a root would then have to fence every shard, since any may have a leaf, and would fail whenever one was
down, against the same promise. Going on without an answer was tried, and lost writes.

**Tests.** `RootsOutageTest` is expected to fail.

**Cost.** None.
