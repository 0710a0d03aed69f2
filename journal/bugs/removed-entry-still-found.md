# removed-entry-still-found: a search returned an entry of an empty map

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A value held a `TreeMap` that ignores case. The index found it by a key that the stored value did not have, also after its removal.

**Cause.** The keys to add came from the caller's record, and the keys to remove from the stored one.

**Fix.** B11: both come from stored fields, the new ones from the very draft that the transaction will create. A copy of the caller's record was the first proposal, but it lacks what the value inherits from the one that it replaces.

**Tests.** `StoredIndexKeysTest.aFunctionIsGivenTheValueAsItWillBeRead` fails without the fix. The case that first showed it passes on real processes.

**Cost.** A write to a map with a lambda's index decodes its own value once. A stale entry from an earlier release makes the search that meets it throw, until the index is dropped.
