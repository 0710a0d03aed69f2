# salvage-forgets-index: a map can't be written to after a salvage has undone the adding of an index

**Status.** Open. No fix has been tried yet.

**Found by** an independent check.

**How it shows.** About half of the map's puts throw `ArrayIndexOutOfBoundsException`.

**Cause.** The header has gone back, while leaves on other shards keep the index's bit.

**What is left to try.** Ignore bits beyond the header, and validate the header in that transaction, since the number will be used again.

**Test.** `LostIndexLeafTest.aMapWhoseHeaderHasGoneBackToBeforeAnIndexTakesWrites`.
