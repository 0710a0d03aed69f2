# collections-12: a half-dropped index was called ready, and one that was built again was called dropped

**Status.** Fixed.

**Found by** review.

**How it showed.** After a program died in `dropIndex`, `open` returned and `find` failed. And after another program had dropped and built an index, the first `find` failed.

**Cause.** Nothing in the header says that a drop has begun. And a program heard of an index's successor only once a search had failed.

**Fix.** A drop empties the first leaf first, so `open` looks at that, finishes the drop, and builds the index again. That needs no room, as a mark in the header would. `find` reads its first leaf at once, and turns to the successor if that has been dropped.

**Tests.** `UnfinishedIndexTest.anIndexIsReadyOnceItsMapIsOpenThoughAProgramDiedWhileDroppingIt`, and `StaleMapTest.anIndexThatWasBuiltAgainCanBeSearchedAtOnce`.

**Cost.** `open` reads a leaf of each index.
