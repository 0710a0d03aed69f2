# older-release-declares-second: an older program could not start on a heap where a newer one had declared first

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A service began with its second version on a new cluster. The first version's `Schema.declare` then threw for an added component, a widened number and an added enum constant.

**Cause.** The registry took the first declaration for the oldest, and admitted only what extended it.

**Fix.** A declaration is admitted if it is a later version of the first, or an earlier one. One that is shorter but wider, or longer but narrower, is neither, and is still refused.

Programs count on every object to have the fields of the first declaration, and set those without growing the object. To lower that count in the registry would not have reached the programs that are running. So the registry is left alone,
and the older program gives its new objects those fields, empty. A shard can then no longer tell from the number of fields that a put loses nothing, so such a program's put reads the value that it replaces.

**Tests.** `VersionOrderTest.anOlderProgramStartsWhereANewerDeclaredFirst`, which fails without the fix, and `aDeclarationThatIsNeitherEarlierNorLaterIsRefused`.
Three tests had expected the very refusal, for a prefix, a narrower number and fewer records. Each now adds something as well, so that it can't be an older version, and expects the same error:
`TypedObjectsTest.aFieldCanBeAddedButNotReplacedOrDropped`, `OrdinaryTypesTest.aChangeThatWouldDoHarmSaysWhatToWrite` and `ChangedTypesTest.aSealedInterfaceMayGainRecordsButNotLoseThem`.
[narrowing-later-version-admitted](narrowing-later-version-admitted.md) has since made all three stricter, and renamed two.

**Cost.** A later version that merely drops a last component or one of the first constants, or narrows a number, can't be told from an earlier one. It is admitted, keeps what it can't see, and throws `WrongTypeException` at what it can't read.
