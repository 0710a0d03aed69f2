# small-reads-pass-view-cache: one batch could load a whole shard past `--cache`

**Status.** Fixed in 0.3.0.

**Found by** an independent check of real processes at `6d3f2db9`.

**How it showed.** With `--cache 16m`, batches that read one field each of 150 objects of 1 MB raised the server's peak by 143 MiB.

**Cause.** A whole object is loaded whatever the reply's size, and nothing was evicted until the turn ended.

**Fix.** After each MiB that a shard has loaded, the cache is cut down between two operations. One operation, such as a long list of guards, is still not interrupted.

**Test.** `BackupMemoryTest.oneRequestThatLooksAtManyLargeObjectsKeepsToTheCache`.

**Cost.** A test for null after each operation of a batch, on nodes too. It was not timed.
