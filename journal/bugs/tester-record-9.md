# tester-record-9: every named collection stops while the roots' shard is out of reach

**Status.** Fixed.

**Found by** a tester. It is the price of the fix of [collections-21](collections-21.md).

**How it showed.** With two nodes of that shard down, reads of lists that lay wholly on healthy shards were refused. Promise 6 says that
calls to other shards go on.

**Cause.** Each call asked that shard whether its collection had been deleted.

**Fix.** Cut a writer and its key's shard off from a remover and the roots' shard. If both calls go on, a write is confirmed after the removal, and
is lost. So one must be refused, and it is now the removal, which is far the rarer. The roots' shard [delegates](../delegated-roots.md) the root, and
a removal must first tell every shard. Going on without an answer had been tried, and lost writes.

**Tests.** `RootsOutageTest`, for both sides of that cut.

**Cost.** The root of a collection that has been opened by name can't be changed while any shard has no majority. Other roots can.
