# unlinking-when-full: on a full heap, a key of a map with an index could not be removed

**Status.** Fixed.

**Found by** a tester, on real processes. The documents gave it as a limit, though they also promised that unlinking works on a full heap.

**How it showed.** With every shard full, four of five calls of `remove` got a `HeapFullException`, whose advice is to drop references.

**Cause.** A write to a map with an index is a transaction of two rounds, and a participant needs room for its before-images (X5).

**Fix.** A transaction that makes no object, and clears a reference, an entry or a named root, asks for its locks as `LockMode.TO_UNLINK`. Their before-images may pass the limit by a thirty-second, and by at most 8 MiB.
That is the share that a move which is called off may use, so the rest is still kept for messages that go back, and a shard's bound is what it was. The writes themselves get no more room.
A before-image is garbage once the transaction is decided. The request says so, and not the shard, because a prepare in an older log must be refused again as it was then.

**Tests.** `UnlinkingWhenFullTest` fails without the fix. `LargeObjectWritesTest` has the bound, and the refusal of a plain lock. The shard's fuzzer sends the new mode, and its model knows it.

**Cost.** A byte of `PREPARE` has a third value, in wire version 8 and disk version 7. No earlier client sent it. A transaction whose before-images on one shard are larger than that share is still refused.
While such before-images wait to be collected, or for a home that is down, a move that is called off has less of the share ([shards-4](shards-4.md)).

**Since then** a prepare has stopped taking before-images, so it needs no room to unlink, and the lock mode has gone: see [two-passes.md](../two-passes.md). `LargeObjectWritesTest.aFullShardPreparesWhateverDoesNotGrow` checks that.
