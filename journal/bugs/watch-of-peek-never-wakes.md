# watch-of-peek-never-wakes: a watch whose query peeked never gave the new value

**Status.** Fixed in 0.3.0.

**Found by** an independent check of the Java client, at `6d3f2db9`.

**Cause.** A watch waits on the guards that its query has left, and a peek leaves none.

**Fix.** A query that has peeked is polled once a second, as one that reads a named root is. To refuse the peek would break programs that work. A search of a key-only index peeks too, but assumes what counts, so it
has a call of its own, and does not poll.

**Test.** `WatchTest.aQueryThatPeeksComesToTheLatestValueToo`.

**Cost.** Such a query runs once a second.
