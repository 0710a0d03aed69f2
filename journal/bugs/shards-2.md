# shards-2: `get` showed values that were never committed

**Status.** Fixed.

**Found by** review.

**How it showed.** A transaction set a balance of 100 to 666 at a participant, and always lost at its home. `driftwood get` showed 666 in up
to 13 runs of 20.

**Cause.** A prepare writes in place. The node copied the leader's image without a look at the locks, and without confirming that it still
led.

**Fix.** `Shard.show` confirms the leader as a read does, and refuses an object that a transaction has written, naming the program and the
home. `get` and `get MAP KEY` ask again for up to 5 s. The search of `why` is confirmed too.

**Tests.** `OperatorQueriesTest`. On real nodes, the script that found it showed the bug on the old build, and passed three times on the new
one.

**Cost.** One more round trip for each object that `get` shows. It no longer shows anything of a shard that has lost its majority.
