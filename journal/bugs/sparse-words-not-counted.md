# sparse-words-not-counted: scattered small objects took memory that no limit counted

**Status.** Fixed.

**Found by** an independent check, from reading.

**How it showed.** Only in a test. A shard that had been full of the smallest objects, kept one in 64, and was filled again with large ones took about 1.3 times its limit.

**Cause.** A word that has any object keeps 8 bytes for each of its 64 slots, and only those of its objects were counted.

**Fix.** From protocol 10 the free slots of such words count too, beyond a sixteenth of the limit or 1 MiB. They are counted at the start of each entry. To count them at each allocation was weighed, but a commit that had checked its room could then lose it half way. Gaps from before the switch [may be exempt](finish-upgrade-fills-heap.md).

**Tests.** `SparseWordsTest`.

**Cost.** Such a shard is full sooner, and its size in `status` includes those slots.
