# wide-prepare-stops-local-collection: wide prepared images stopped a shard's local collection

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Four arrays of 168,000 references stayed prepared on a healthy shard, while their home and the directory were paused. The shard filled with garbage. No release had this.

**Cause.** The fix of [prepared-pins-stall-shard](prepared-pins-stall-shard.md) copied them into the queue of postponed edges, and every pass was given up at its bound.

**Fix.** They have room of their own in that queue.

**Test.** `PreparedPinsTest.andTheyDoNotStopALocalCollection`.

**Cost.** Up to 8 MB for a shard's leader, during a pass.
