# salvage-forgets-index: a map can't be written to after a salvage has undone the adding of an index

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** About half of the map's puts throw `ArrayIndexOutOfBoundsException`.

**Cause.** The header has gone back, while leaves on other shards keep the index's bit.

**Fix.** A writer ignores a bit that the header lacks. It validates the header in that transaction, since the next index gets the same number, and its build does not rewrite a leaf that has the bit.

**Tests.** `LostIndexLeafTest.aMapWhoseHeaderHasGoneBackToBeforeAnIndexTakesWrites` and `aWriteThatIgnoredSuchABitIsInTheIndexThatGetsItsNumber` fail without the fix.

**Cost.** Until then, each write to such a leaf is a transaction, and reads the header twice.
