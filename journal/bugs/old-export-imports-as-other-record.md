# old-export-imports-as-other-record: an unchanged export was imported as another record

**Status.** Fixed. No release had it.

**Found by** an independent check of the fix of [partial-write-changes-record](partial-write-changes-record.md).

**How it showed.** An export was older than a sealed interface, and so had no `@type`. Imported over values that had become other records, it left them as those, and reported success.

**Cause.** Every value with no `@type` was taken for a part of the one that it replaces.

**Fix.** One that gives all that its own record was first declared with may be whole. Over another record it is refused, and asks for its `@type`.

**Tests.** `ClasslessValuesTest.aWholeValueWithNoTypeIsNotTakenForAPartOfAnotherRecord`, and `ValueRulesTest`.

**Cost.** Such a line has to name its record.
