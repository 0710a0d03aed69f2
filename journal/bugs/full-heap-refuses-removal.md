# full-heap-refuses-removal: a full heap refused to remove an entry with many index keys

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Two removals outside a transaction threw `HeapFullException`. One entry had ten keys in an overfilled leaf, and the other had 480 long keys all over a large index.

**Cause.** More than eight changes rewrite a leaf, and a rewrite split any leaf that was still full. The second removal would rewrite more than a request may, so it first splits those leaves (B8). Splits need room.

**Fix.** A rewrite that only removes never splits.

In the second case, a removal that finds no room for its splits puts a tombstone at each of its keys. That changes one reference for each, so no leaf is rewritten, and the entry leaves the map and the indexes at one instant.
It then takes the tombstones out, one in a transaction, until its deadline. Searches and writers take a tombstone for no entry, so any that are left only take room. To remove the keys themselves in several transactions would have let a search miss the entry, or find one that had gone.

**Tests.** `UnlinkingWhenFullTest.soAreManyKeysOfAnOverfilledLeaf` and `soAreLongKeysAllOverAnIndex`, and `StoredIndexKeysTest.aTombstoneThatARemovalLeftIsNoEntry`, fail without the fix.

**Cost.** The last release's clients expect no tombstone in an index that is ready, so this is done only once protocol 10 is in force. A tombstone that is left stays until its key is used again, or the index is dropped.
