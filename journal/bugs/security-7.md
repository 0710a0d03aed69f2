# security-7: a root on another shard could not be listed or removed

**Status.** Fixed.

**Found by** review.

**How it showed.** A raw client set a named root on a shard that is not the root shard, and filled the heap from it. No command showed it.

**Cause.** Any shard ran the operation, but programs and operators look at only one.

**Fix.** The log says which shard keeps the roots, and any other refuses to set one.

**Tests.** `StrayRootTest`.

**Cost.** The `PEERS` record and a checkpoint's head have two bytes more, under disk version 4.
