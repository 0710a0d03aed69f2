# blocked-map-call-gives-up: before Java 24, a blocking call on a map failed behind thousands of blocked callbacks

**Status.** Fixed in 0.3.0.

**Found by** an independent check of the fix of [transaction-hangs-after-brief-oom](transaction-hangs-after-brief-oom.md), on Java 17.

**How it showed.** Beside 3,000 blocked callbacks, `get` and `put` ended past their deadlines with a bare `DriftwoodException`, and even the `get` said that it may have taken effect. Before that fix they would have waited for the callbacks.

**Cause.** A blocked caller finds its steps in the queue of [callbacks that lack a thread](many-blocked-callbacks.md) by their mark. A collection's steps began before the mark was made. And each of them counted as a write.

**Fix.** A blocking call on a collection marks all of its steps, as a transaction does. Its reads are refused if their end is lost. A stream's steps, and the reads of a record's lists, still have no mark, and so are refused after their deadline there.

**Test.** `BlockedLoopTest.orAreThoseOfACallOnAMap`.

**Cost.** One small object for each such call.
