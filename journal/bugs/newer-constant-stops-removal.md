# newer-constant-stops-removal: an older program could not remove an indexed entry that it could not read

**Status.** Open. It is fixed for an index on an accessor.

**Found by** an independent check.

**How it showed.** An entry held a newer enum constant, and the map had an index on another component. The older program's `remove` and `put` threw `WrongTypeException`. A newer constant in a key threw `DeclarationException`, where the manual names the other.

**Cause.** The writer made a whole record of the old value, to find the keys to remove.

**Fix.** For an accessor it reads only that component, and a constant by its name. A key throws `WrongTypeException`. A lambda needs the whole record, so there the write is still refused, with no effect. Putting a known constant in the newer one's place would be a guess, which could leave a key behind. Searching the whole index for the entry would not end by a call's deadline.

**Tests.** `StoredIndexKeysTest.anOlderProgramRemovesAndReplacesEntriesThatItCannotRead` and `aKeyWithANewerConstantIsOfTheWrongType` fail without the fix. `itRemovesThemBesideALambdasIndexToo` is expected to fail.

**Cost.** None.
