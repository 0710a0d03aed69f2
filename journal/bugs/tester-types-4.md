# tester-types-4: two changes of a type passed `declare`, and stored objects could not be read

**Status.** Fixed.

**Found by** a tester, on real processes, with no fault.

**How it showed.** A record became a sealed interface of the same name, with other records. Neither the old program nor the new could then go through
a map that had both. And a constant that had been added later could be taken out, if a still later one stayed.

**Cause.** Handles and collections name their type without its kind, but the registry compared only lines of one kind. An enum's line had its
constants in order, but not which declaration had added each, so any set with the first ones passed for an older version.

**Fix.** A name may be both a record's and a sealed interface's only if the record is one of that interface's. An enum's line marks where each
declaration's constants begin, and an older program must have all that came before any of its own. One that lacks only the newest constants is still
taken for an older version, which is what it looks like.

**Tests.** `ChangedTypesTest.aRecordGrowsIntoASealedInterfaceOnlyAsOneOfItsRecords` and `aConstantThatCameLaterCannotBeTakenOutEither` fail without
the fix.

**Cost.** Format: a `+` in an enum's line. Lines that lack it are read as before.
