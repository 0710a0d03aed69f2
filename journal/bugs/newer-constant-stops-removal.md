# newer-constant-stops-removal: an older program could not remove an indexed entry that it could not read

**Status.** Fixed, by [removing lambdas](../indexes-are-data.md). A removal reads only what the path leads to. `StoredIndexKeysTest.itLeavesNoneOfTheirKeysBehindHoweverLargeTheIndexIs` shows that.

The rest is the record up to `d0293a16`, whose code and tests for lambdas are gone. Its status then: Open. It is fixed for an index on an accessor, and for any other of up to 1,024 leaves.

**Found by** an independent check.

**How it showed.** An entry held a newer enum constant, and the map had an index on another component. The older program's `remove` and `put` threw `WrongTypeException`. A newer constant in a key threw `DeclarationException`, where the manual names the other.

**Cause.** The writer made a whole record of the old value, to find the keys to remove.

**Fix.** For an accessor it reads only that component, and a constant by its name. A key throws `WrongTypeException`. A lambda needs the whole record. So there the writer reads the whole index in its transaction, and removes the keys that lead to the entry (`KeySeeker`).

That is still refused, with no effect, while the index is being built, or if it has more than 1,024 leaves, which is some 40,000 keys, or is too much for one commit to validate.
To read it outside the transaction could miss a key, if the entry was removed and put back meanwhile. Putting a known constant in the newer one's place would be a guess. Either could leave a key behind, and a search would then find a removed entry.
To read it twice is no better, since objects have no versions, and the entry can go and come back twice. To mark the entry while the index is read would need every writer to heed the mark, and the last release's do not.

**Tests.** `StoredIndexKeysTest.anOlderProgramRemovesAndReplacesEntriesThatItCannotRead`, `aKeyWithANewerConstantIsOfTheWrongType`, `itRemovesThemBesideALambdasIndexToo` and `andLeavesNoneOfTheirKeysBehind` fail without the fix. `itDoesSoHoweverLargeThatIndexIs` is expected to fail.

**Cost.** Such a write conflicts with every other write to the map.
