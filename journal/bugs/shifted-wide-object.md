# shifted-wide-object: shifting the references of a very wide object often enough stops cycles

**Status.** Open.

**Found by** review.

**How it showed.** An object has 200,000 references to other shards, and eleven writes each drop its first field before the queue of marks
has drained. The shard gives the cycle up. At ten such writes a second, that could be every cycle. Nothing is lost.

**Cause.** A scan may be half way through the object, so an edge that changes its field counts as cut.

**Fix.** Not made. Both traces could step back by the shift instead, but a before-image would need the same, and a slip frees live objects.

**Tests.** `BeforeImageCostTest.soDoThoseThatDropTheFirst`, expected to fail.

**Cost.** None.
