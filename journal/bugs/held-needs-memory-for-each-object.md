# held-needs-memory-for-each-object: `held` and `why` needed a Java heap that grew with the cluster's

**Status.** Fixed in 0.3.0.

**Found by** reading, after [export-since-runs-out-of-memory](export-since-runs-out-of-memory.md).

**How it showed.** `held` kept the whole graph in arrays, at about 30 bytes for an object and 12 for a reference, and could not count past 2 billion of either. `why` kept every referrer that it was told of: up to 1,024 from each shard in each of 200 steps, or 80 million with 400 shards.

**Fix.** `held` keeps its lists in half of the Java heap, and the rest in a temporary file that it maps. It keeps only the orphans that it will list. `why` keeps no more referrers than its steps could ask about.

The nodes could have done the marking, with no copy at all. That needs a second kind of cycle, for a command that is run once after a salvage.

**Test.** `OrphansTest.aGraphThatOutgrowsItsPartOfTheJavaHeapGoesOnInAFile`. The bound on `why` has none.

**Cost.** The copy takes 32 bytes for an object. If it is larger than the machine's memory, `held` goes at the pace of the disk.
