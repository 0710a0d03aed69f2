# large-garbage-fills-heap: the collector stayed idle while large garbage filled a heap that was 29% live

**Status.** Fixed in 0.3.0.

**Found by** an independent check at the limits of size and load, at `6d3f2db9`.

**How it showed.** Nodes of 3 GiB held 39 million small objects, and a program replaced records of 100 KB at 60 MB a second. No cycle began for 32 s, and then 1,600 allocations were refused.

**Cause.** Shards report how many objects they have allocated. `CyclePacer` turned that into bytes by the mean size of all objects, which here is thousands of times too little.

**Fix.** It also takes the shard's growth in bytes since the last cycle for a rate, and goes by the greater. That needs no new field in a frame, and also covers objects that grow in place, which no count of allocations would.
The rate is taken over an eighth of a cycle at least, or one large object just after a cycle would start the next.

That was not enough: the script still had 1,677 refusals. Cycles ran back to back, but a mark took 12, 16 and then 22 s, because `SlicePacer` counts objects too.
So once a shard is half full, `WeightedAllocations` counts its unexplained growth as objects of the mean size. Below that, the trace keeps its pace, and requests their latency.
The script then refused nothing in one run on shared cores, with little to spare: 2,958 MiB of 3,072 were in use at the worst.

**What is left.** The bound of 42% garbage, the pace of a sweep and the local collector still count objects, so large garbage can take more than its share of a heap that has room.

**Test.** `CyclePacerTest.aFewLargeObjectsAmongManySmallOnesNeverFillTheShard`, and `WeightedAllocationsTest`. No test in the suite joins the second to a real trace.

**Cost.** Cycles come sooner on a shard that is growing towards its limit, and its marks take more of the loop.
