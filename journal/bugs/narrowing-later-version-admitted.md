# narrowing-later-version-admitted: a later version that narrowed a number was taken for an older one

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A version changed a total from `double` to `float`, and added a component to a nested record. It was admitted, and stored 123456789.25 + 10 as 123456800.

**Cause.** [older-release-declares-second](older-release-declares-second.md) judged each type alone.

**Fix.** `VersionOrder` judges the whole declaration. No type may have less than its first declaration if the program adds a field, a constant or a record to any type, or has more of a type that came with that declaration. That mends the case above.

That still admitted a version that only narrows or drops. Its declaration, and the registry that it meets, are the very ones of an older version that comes second, so no rule can admit one and refuse the other.
`@Retired` is no sign either, since the registry does not record it, and the newer version may have it too.

So each change is judged by what it can do. A program that lacks a component keeps it. One that lacks a constant, or has a narrower integer, throws at what it can't read. Those stay admitted, as the manual says.
Only a `float` reads another number than was stored, and says nothing. It is again refused wherever the field was first declared as a `double`, as in the last release.
To admit it, and throw at each number that no float is equal to, was weighed. That program would start, and then fail on 0.1.

**Tests.** `VersionOrderTest.aVersionThatHasMoreOfANestedRecordCannotNarrowItsHolder` fails without the fix. So do `TypedObjectsTest.aLaterVersionCanAddAFieldButNotReplaceOrDropOne`, `OrdinaryTypesTest.aChangeThatWouldDoHarmSaysWhatToWrite` and
`ChangedTypesTest.aLaterVersionOfASealedInterfaceMayGainRecordsButNotLoseThem`, which again expect their first records to be refused, beside a type that shows the version to be later.
`ChangedTypesTest.aLaterVersionThatOnlyNarrowsANumberIsRefused` and `soIsOneThatRoundsAnAddedComponentOrTheElementsOfOne` fail without the second part.
The first test above now narrows a `long`, since a `float` would be refused whatever else the version had. `TwoVersionsFuzzTest.whenTheNewerDeclaresFirst` begins with a declaration that is the newer one but for its floats.

**Cost.** A middle version is refused if it adds to a type that only an older one has declared, and lacks part of another that a newer declared first. The last release refused it too. So it did [an older version with a float](older-float-declares-second.md).
