# narrowing-later-version-admitted: a later version that narrowed a number was taken for an older one

**Status.** Open.

**Found by** an independent check.

**How it showed.** A version changed a total from `double` to `float`, and added a component to a nested record. It was admitted, and stored 123456789.25 + 10 as 123456800.

**Cause.** [older-release-declares-second](older-release-declares-second.md) judged each type alone.

**Fix.** `VersionOrder` judges the whole declaration. No type may have less than its first declaration if the program adds a field, a constant or a record to any type, or has more of a type that came with that declaration. That mends the case above.

A version that only narrows or drops is still admitted. Its declaration, and the registry that it meets, are the very ones of an older version that comes second, so only the caller could tell them apart.
`@Retired` is no sign either, since the registry does not record it, and the newer version may have it too.

**Tests.** `VersionOrderTest.aVersionThatHasMoreOfANestedRecordCannotNarrowItsHolder` fails without the fix. So do `TypedObjectsTest.aLaterVersionCanAddAFieldButNotReplaceOrDropOne`, `OrdinaryTypesTest.aChangeThatWouldDoHarmSaysWhatToWrite` and
`ChangedTypesTest.aLaterVersionOfASealedInterfaceMayGainRecordsButNotLoseThem`, which again expect their first records to be refused, beside a type that shows the version to be later.
`ChangedTypesTest.aLaterVersionThatOnlyNarrowsANumberIsRefused` is expected to fail.

**Cost.** A middle version is refused if it adds to a type that only an older one has declared, and lacks part of another that a newer declared first. The last release refused it too.
