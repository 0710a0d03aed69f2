# Runs of cells, and a sweep by bitmap

**Decision.** Each word of 64 slots has a size class and one block of cells, and each cell begins with its object's generation. A sweep clears bits, and a checkpoint copies runs as they lie.
An object of another size is reached through its cell. This replaces the [table of slots](object-layout.md), which is last seen at `96494e89`. `io.driftwood.heap` has the algorithm.

**The problem.** Each member freed garbage one object at a time, with a miss on the table and another on the page. Under a checkpoint it also copied each dead object out first.
A replan makes six objects in three copies, so a nanosecond for an object is 18 for a replan.

## Against the table

`HeapCost` replans 750,000 orders of six 64-byte objects on a bare heap, at Zipf 0.8, and checks every object at the end.

```
./driftwood --version && mvn -q -Dquick -pl core -am test-compile
java @server/src/main/resources/node.options -XX:SoftMaxHeapSize=600m \
    -cp "core/target/test-classes:$(ls -dt .driftwood/builds/[0-9]* | head -1)/*" io.driftwood.heap.HeapCost
```

These are three runs each, in turn, on a quiet AMD EPYC.

| ns for an object | the table, `96494e89` | runs, `77bbf600` |
|---|---|---|
| to lease and fill | 72, 70, 69 | 62, 57, 65 |
| to read, 60 at a time | 50, 47, 44 | **57, 49, 65** |
| to sweep | 25, 25, 25 | 2.8, 2.6, 3.1 |
| to sweep under a checkpoint | 108, 101, 99 | 4.8, 4.1, 5.2 |
| to checkpoint | 34, 33, 33 | 5.4, 4.9, 5.6 |
| bytes for an object | 80.1 | 76.8 |
| the whole job, in seconds | 21.9, 21.1, 21.0 | 14.8, 13.4, 16.1 |

**I expected reads to gain, and they lost a little.** I had counted one miss against two, taking it that what is kept for each word would stay in the cache. With 100,000 words it does not.
So a lookup is still two misses in a row, and the gains are in sweeps and checkpoints. Each job ran the program twice, the second time with the setting for huge pages that is described below.

**The roofline.** Even in a batch, this machine gives a core a cold line about every 12 ns. An object lies across two, so a read can't take under 25 ns, nor a fill under 15.

## The design

- **An object counts for the size of its cell, wherever it lies** (H7). So the choice between a run and a table is each member's own, and compaction needs no entry in the log.
- **A table is a run with cells of 8 bytes.** An object that outgrows its cell leaves its place there. A separate table would have cost a word 512 bytes for one such object.
- **A word has one generation** (H6). Nothing is kept for a free slot, so freeing writes nothing but bits.
- **A checkpoint saves single objects ahead of its cursor, not whole words.** By arithmetic, whole words would copy 5 KB for each write to an order, or 480 MB a second at 100,000 replans.
- **A sweep's record is a range of slots,** 17 bytes, since every member has the marks. It makes a local trace give up (L6). `sweep-unseen-by-local-trace` leaves that out, and seed 19 caught it.
- **Memory that a sweep has just freed is not waste.** By the old rule, a quick sweep and any growth of another size would have had every run copied out and back in each cycle. That is reasoning, and was not measured.
  Waste is now judged against the most that was needed, and a heap must be half idle for a second before it gives memory back.

These still take a table: large, grown, moved and converted objects, channels and their cells, and an object that a batch names before it allocates it.

## Memory when sizes change

Bytes for each of 300,000 objects and their garbage, 50 and 200 cycles after new objects became 64 bytes. The count does not depend on timing.

| a word changes its class when | from 24 bytes | from 200 bytes |
|---|---|---|
| (the table) | 82.7, 80.3 | 87.2, 80.3 |
| it and the heap are both half free, which was my first guess | 95.1, 85.6 | 104.0, 85.4 |
| it is half free, and the heap an eighth | 84.5, 80.1 | 91.3, 79.2 |
| **it is a quarter free, and the heap an eighth** | **81.4, 78.2** | **89.4, 78.8** |
| the same, but a run needs 61 objects of its size, not 53 | 86.5, 77.6 | 97.2, 77.9 |

With one size, an object takes 76.9 bytes after 600 cycles, and a lease gets 20 slots of a word. To open only words with 16 free slots, not 6, gives 24 slots and 80.9 bytes.

A heap keeps the memory of its peak. So `bench` showed 79.4 bytes in one run, and 87.7 in another, whose warm-up had held about a tenth more objects than any measured second.

## Smaller steps

All of these figures are single runs on a crowded machine, and only steered the work. A node's are samples of a millisecond, in 12 s of three nodes at 50,000 replans a second, of about 29,000 in all.

| | by itself |
|---|---|
| Colour a leased word at once, and export without reading the generation | Not measured alone |
| A path of its own for filling a blank in a run | 61 ns became 58, which is within the noise |
| Fetch a batch's words in a short loop of their own | Those misses went from about 25 ns an object to 16 |
| Leave a leased cell unwritten, and keep a word's record in one line | In a node, leasing went from 285 samples to 130, and the heap from 5,127 to 4,795. `HeapCost` does not prefetch blanks as a shard does, and its fill went from 63 ns to 72 |
| *Dropped:* load the cells of a lease before writing them | 64 ns against 58. The stores had not made the processor wait, and loads do |
| *Dropped:* copy small images a word at a time | 55 and 68 ns, against 64 and 63 |
| *Not built:* huge pages | The heap's samples went from 5,809 to 4,920, and the node's total did not move. A fault would [stop the loop](shard-cost.md) |
| *Not built:* pools as words and masks in root updates | `ClientRootSet.update` is under 0.3% of a node |

My first try of huge pages, with only `glibc.malloc.hugetlb=1`, changed nothing in `HeapCost`, and I had not checked that it got any. With `glibc.malloc.arena_max=1` as well, the nodes did get them.

## What is left

The heap is about a sixth of a node's time at that rate, and half of that is `Prefetcher` waiting for memory. Larger batches would overlap more of it.
`ClientRootSet.add`, which looks at a bit for each object that is read, is 1%. The replan as a whole has not been timed with and without runs on a quiet machine.
