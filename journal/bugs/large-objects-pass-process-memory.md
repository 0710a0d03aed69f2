# large-objects-pass-process-memory: checkpoints of large objects took a node past its memory

**Status.** Fixed. No release had it.

**Found by** an independent check, on real processes, which bisected it to `5ac23378`.

**How it showed.** With objects of 1 to 2 MB, nodes that were given `--process-memory 1g` had up to 1,128 MiB resident, where 0.2.0 had 704.

**Cause.** [The thread that packs a checkpoint](../checkpoints-off-the-loop.md) could not touch the loop's spare pages, so the loop laid in what it expected, by the usual size of a chunk. A large object's chunk needs far more, and got
new direct buffers, which only a collection of the Java heap frees. At their limit the JVM forced one.

**Fix.** Either thread takes pages from the spares, and the estimate is deleted.

**Test.** `StorageTest.largeChunksThatAnotherThreadPacksGoIntoSparePages`.

**Cost.** An atomic operation for each page. It was not timed.
