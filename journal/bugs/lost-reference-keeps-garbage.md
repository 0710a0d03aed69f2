# lost-reference-keeps-garbage: after a salvage, a reference to a lost object kept whatever had its slot

**Status.** Fixed in 0.3.0.

**Found by** an independent check of the collector, at `6d3f2db9`.

**How it showed.** On 30 shards, a program held a reference to a lost object. A ring of 100 objects whose first took the same slot outlasted ten cycles.

**Cause.** A gatherer (G17) gave the marks for its own shard to the barrier, which marks by slot, whatever the generation.

**Fix.** The leader leaves a local reference that its heap does not contain out of the record, as the marker does with a mark that comes before tracing. To drop it as the record is applied, as was proposed, would change what a released record does.

**Test.** `GatheredMarksTest.aDeadReferenceKeepsNothingThatHasItsSlot`.

**Cost.** One look at a slot for each such mark.
