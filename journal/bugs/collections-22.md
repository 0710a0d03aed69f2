# collections-22: a watch missed a change if its caller had changed the last value

**Status.** Fixed.

**Found by** review.

**How it showed.** The caller emptied the list that it was given. The query's next result was empty too, and was taken for a repeat.

**Cause.** A watch compares with the very object that it gave out.

**Fix.** It also compares the hash that each value had when it was read.

**Tests.** `CollectionCallsTest.aWatchSeesAChangeThoughItsCallerHasEmptiedTheLastValue`.

**Cost.** A value with `equals` and no `hashCode` may come twice.
