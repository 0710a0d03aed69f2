# second-salvage-loses-written-migrant: an object that had survived one salvage in mid-move was lost by the next

**Status.** Fixed.

**Found by** an independent check of the fix for [salvage-loses-migrated](salvage-loses-migrated.md).

**How it showed.** Objects born on one shard were moving from a second to a third, when the second was lost. They survived that salvage, and were written. A later salvage lost the birthplace, and 12 of 201 went with it.

**Cause.** The birthplace had learned of the copy, but the source was lost before its `UNPIN`. The founding then forgot the arrival, so the copy never got its id.

**Fix.** Arrivals are now kept until the survey. While pruning, every forwarder probes its target, and such a probe is logged as proof of the move.

**Test.** `RelinkingTest.aForwarderThatSurvivesOneSalvageProvesTheMoveForTheNext`.

**Cost.** One more record in protocol 10.
