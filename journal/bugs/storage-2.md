# storage-2: a heap that once held small objects filled every disk

**Status.** Fixed.

**Found by** review.

**How it showed.** With no fault and the advised `disk`, each shard in turn was filled with small objects, which were dropped. The third fill ended in
`OutcomeUnknownException`. No program could connect, and a restart did not help.

**Cause.** A checkpoint has eight bytes for each free slot, and no limit counted them. A node that had its disk to itself trusted the limits on memory.

**Fix.** A state machine says how much of its checkpoint no limit counts: free slots, replies, pins, the outbox, and the cycle's bitmaps and queue. What
is left over is learned from each checkpoint that is written or loaded. Once that part passes a 64th of the disk, each member tells its leader how large
the whole may grow, and allocations are refused while there is still room to log. This is one part of S9, with [storage-5](storage-5.md) and [storage-6](storage-6.md).

**Tests.** `StuckDisksTest.aHeapThatOnceHeldSmallObjectsIsRefusedBeforeItsDisksAreFull` fails without the fix. `TightDisksTest` draws such heaps at random.
The case was run again on real processes, and the heap said that it was full and went on.

**Cost.** Free slots are still never given back. In that run, after three shards had each held over two million objects, the heap was full at 18,117 objects
of 2 KB, where its memory has room for about 30,000. Speed was not measured. [free-slots](free-slots.md) has since mended that.
