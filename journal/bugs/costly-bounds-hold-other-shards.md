# costly-bounds-hold-other-shards: one frame of locks held a node's loop for over a second

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Beside 16,000 locks on one long, a program sent frames that prepared and aborted a transaction 8,192 times, with bounds that sorted first. Each took 1.2 to 1.5 s, and the node's other shards lost their leaders. The same check found that one batch of 224,000 changes of a root took up to 0.7 s.

**Cause.** `SortedLongs` moved its whole array for each lock. Locks, roots and tickets were not counted as work, so no frame's budget stopped them.

**Fix.** A set of more than 16 is a tree. From protocol 10, each lock, root, ticket or claim that a request changes counts against its frame's budget, and a batch may change 65,536 at most. To charge them as rewritten bytes was weighed, but that would have refused batches which also rewrite large objects, with an error about something else.

**What it leaves.** A failing batch of 32,768 new channels, and the search of all arrivals for each migration, cost what they did.

**Tests.** `ChargedWorkTest` and `LongHeapsTest`, since [the sets became heaps](../lock-table.md). The script passes, once its own client says version 10 in its hello.

**Cost.** A new limit on a batch. Once a frame has changed 8,192 rows, its other requests are sent again.
