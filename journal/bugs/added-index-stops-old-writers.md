# added-index-stops-old-writers: an index on a new component failed every write of the older program

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** After a newer program had indexed a component that it added, the older one's `put`, `update` and `remove` threw `DeclarationException`. To retire an indexed component did the same to the newer.

**Cause.** A writer took the key from its own record's accessor.

**Fix.** It takes the key from the stored field, by the heap's declaration of the type, which it reads again if that lacks the component. The same serves a nested record that has gained components. Only a component with a codec still needs the program's own class.

**Tests.** `StoredIndexKeysTest.anOlderWriterKeepsUpIndexesOnComponentsThatItLacks`, `aWriterThatHasRetiredTheComponentKeepsItsIndexUp` and `aKeyThatIsANestedRecordKeepsTheComponentsThatItWasBuiltWith` fail without the fix. The case that first showed it passes on real processes. One test each in `AddedIndexTest` and `OlderWritersTest` expected the refusal, and now checks the index instead.

**Cost.** The first such write reads the registry of types, and so needs the shard of the named roots. So does a write that an index refuses.
