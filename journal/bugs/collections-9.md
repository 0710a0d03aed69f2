# collections-9: a watch of over 1 MiB ran its query for ever

**Status.** Fixed.

**Found by** review.

**How it showed.** A watch of twelve objects of 100 KB ran hundreds of times in 5 s, while nothing changed.

**Cause.** A leader wakes a wait unseen once its turn has compared 1 MiB, which one wait could do by itself.

**Fix.** The client counts the work as the leader does, and polls such a query once a second, as it does one with too many conditions.

**Tests.** `CollectionCallsTest.aWatchOfLargeObjectsRestsWhileNothingChanges`.

**Cost.** Such a watch sees a change up to a second late.
