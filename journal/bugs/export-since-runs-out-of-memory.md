# export-since-runs-out-of-memory: `export --since` kept a digest of every line

**Status.** Fixed in 0.3.0.

**Found by** an independent check at the limits of size and load, at `6d3f2db9`.

**How it showed.** On a backup of 438 MiB and 6 million objects, a Java heap of 96 MiB ran out. Plain `export` ended in it. No heap would have done for 2 billion objects.

**Fix.** Each object, or each key of a map, is looked up in the other backup. For the whole heap, a trace now leaves behind what it has reached, at a bit for each object, so that garbage in a backup does not count as being there.
To go through both side by side, as was proposed, needs one order, and a map that has been replaced hashes its keys otherwise.

**Test.** `ExportSinceTest.aMillionObjectsNeedNoLargerJavaHeapThanAFew`.

**Cost.** A look-up for each line, and no digest. An object whose bytes are the same is no longer turned into text. It was not timed.

**What is left.** Two backups of 2.4 GiB still ran out of a Java heap of 96 MiB, since each open backup caches a thirty-second of its size. The cache is now at most an eighth of the Java heap. Its index still takes up to 2% of a backup's size, so the memory is small, but not bounded.
