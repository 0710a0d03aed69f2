# compaction-peak: a full shard takes nearly twice its limit while it compacts

**Status.** Fixed. No release had it.

**Found by** an independent reading of the code, and then a test of one heap.

**How it showed.** A heap of 128 MiB was filled with small objects. Some were freed at random, but none in every eighth word. Large objects then took the room that
had been freed, which started a compaction. While that ran, the heap took up to 1.86 times its limit. Every member of a shard would do so at about the same moment.

**Cause.** The compactor first copied the objects out of *all* the sparse runs, and only then emptied pages. A page holds up to 51 runs, and one dense run keeps it.
So for the whole first pass, the copies took new memory and almost none came back.

**Why no test saw it.** The tests looked at memory only between compactions.

**Fix.** The compactor works in rounds. Once shrinking runs has taken a sixteenth more memory, it empties the sparse pages before it goes on.
Where shrinking gives pages back by itself, there is still one round. Otherwise each round costs one more pass over the words, which was not timed.

| image bytes | freed | the most memory before, in limits | after |
|--:|--:|--:|--:|
| 40 | 40% | 1.86 | 1.36 |
| 72 | 60% | 1.67 | 1.35 |
| 120 | 35% | 1.85 | 1.35 |

The first guess, that freeing evenly at random would show it, was wrong. By the time that enough is free to start a compaction, hardly a run is dense, and the peak is 1.27.

**What is left.** A compaction starts only at 1.25 times what the objects have needed, so that much is by design.

**Tests.** `RunsTest.aCompactionTakesLittleMoreMemoryWhileItRuns`.
