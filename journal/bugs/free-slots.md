# free-slots: a heap that once held very many small objects holds less with the advised disk

**Status.** Open.

**Found by** review of the documents. It is what is left of [storage-2](storage-2.md).

**How it showed.** After each shard had been filled with empty objects and emptied, 289 objects of 2 KB fitted where 502 had. The refusal is clear,
and nothing is lost. The manual promised that three times `memory` is enough.

**Cause.** A checkpoint keeps eight bytes for each free slot, for the generation that stops an old reference from naming a new object. Slots are never
given back.

**Fix.** Not tried. Free slots at the table's end could share one generation, the highest, but that uses generations up faster, and changes how every
member allocates.

**Tests.** `StuckDisksTest.andThenHoldsAsMuchAsItDidBefore`, expected to fail.

**Cost.** None.
