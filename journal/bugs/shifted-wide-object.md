# shifted-wide-object: shifting the references of a very wide object often enough stopped cycles

**Status.** Fixed.

**Found by** review.

**How it showed.** An object has 200,000 references to other shards, and eleven writes each drop its first field before the queue of marks
has drained. The shard gave the cycle up. At ten such writes a second, that could be every cycle. Nothing was lost.

**Cause.** A scan could be half way through the object, so an edge that changed its field had to count as cut.

**Fix.** Rule L7 in [docs/internals/collector.md](../../docs/internals/collector.md). A trace copies a wide object's references at one instant, and follows the copy in pieces. So no
edge can move to behind it, as was already so for narrow objects. `EdgeWriter` then spares the edges that `KeptRefs` finds anywhere in the new image, for a write, a
commit and an abort alike. Stepping the scan back by the shift was not chosen, since steady writes could keep it from ever ending.

It is safe because an edge is spared only when it has been seen in the new image. So an edge is in its object at every instant until a barrier is told of it,
and the copy, whenever it is taken, has it or comes after that. What the copy has and the object has since lost is a mark root, so G8 holds too.

`KeptRefs` finds runs, not single references. [An image that is shuffled](shuffled-wide-object.md) still counts as wholly replaced.

**Tests.** `LargeObjectWritesTest.soDoThoseThatDropTheFirst` and the two after it, and `ShiftedEdgesTest`. `ShiftsUnderTracesTest` shifts an object under both traces, with
transactions and failovers, and fails in all its 60 cases if the scan reads the object in place. So does `RewrittenEdgesTest`, which is unchanged.
On three processes with 3 million objects and about 19 shifts a second, 19 of 22 cycles were completed before the fix, and 36 of 37 after it, once each. One may have been under way at the end.

**Cost.** Format: disk version 6 and wire version 7, for a flag in each entry's first byte. Older entries are replayed as they were. Each of a leader's two traces holds
up to 4 MiB of Java heap for the copy, and makes it at one go: 0.6 ms for the widest object, on a crowded machine. There, to replace every reference of such an object during a mark took 21 to 34 ms in three runs, and 21 to 26 before.
