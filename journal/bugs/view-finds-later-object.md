# view-finds-later-object: a view found objects that were made after it

**Status.** Fixed in 0.3.0.

**Found by** an independent check of real processes at `6d3f2db9`.

**How it showed.** `view.find` gave a handle for 34 of 71 orders that transactions had made after the view. To read one waited out the deadline.

**Cause.** A transaction's new objects take blanks that were reserved earlier, and `LOCATE` called a blank present.

**Fix.** A read-only shard calls a blank gone, since nothing will fill it. A restored cluster needs no change: its founding frees them. Asking what else a later object could be found a second case. For one on a shard that was
opened after the view, `find` and `exists` waited for that shard until the deadline. They now answer at once.

**Test.** `ViewsTest.aViewFindsNoObjectThatWasMadeAfterIt` and `norOneOnAShardThatWasOpenedAfterIt`.

**Cost.** None.
