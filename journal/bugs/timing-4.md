# timing-4: programs that left together had all their client roots exported in one record

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** When 120 programs that each held 8,000 objects closed, one slice took 7 to 22 ms of processor time.

**Cause.** Applying a fence cleared the `ClientRootSet` of every program in it.

**Fix.** The fence only lists them. `LocalCollector` exports them in slices, and each set stays among the roots until then. None of this is replicated, so an entry does what it did. Their recorded replies still go with the fence, since those count against the shard's limit on every member. That is one `free` for each, and large ones go to [another thread](timing-2.md).

**Tests.** `CollectionInATurnTest`: the sets go one at a time, and what they held survives a local collection, wherever that stood when they left. In the tester's script the most collection in a turn fell from 18 ms of processor time to 2.6 or less, and three runs of three passed.

**Cost.** Their memory comes back a few turns later.
