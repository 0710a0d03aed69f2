# full-heap-refuses-removal: a full heap refused to remove an entry with many index keys

**Status.** Open. It is fixed unless the keys are too much for one request.

**Found by** an independent check.

**How it showed.** Two removals outside a transaction threw `HeapFullException`. One entry had ten keys in an overfilled leaf, and the other had 480 long keys all over a large index.

**Cause.** More than eight changes rewrite a leaf, and a rewrite split any leaf that was still full. The second removal would rewrite more than a request may, so it first splits those leaves (B8). Splits need room.

**Fix.** A rewrite that only removes never splits. The second case is open, and no fix was tried. It would have to remove an entry's keys in several transactions, which searches would have to allow for, those of the last release too.

**Tests.** `UnlinkingWhenFullTest.soAreManyKeysOfAnOverfilledLeaf` fails without the fix. `soAreLongKeysAllOverAnIndex` is expected to fail.

**Cost.** None.
