# tester-types-1: after a loss, a record that had gained a field could no longer read its old objects

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** `Crate(id)` and then `Crate(id, kilos)` were declared in entries that a forced recovery lost. The newer version was declared
again before the lost line was back. From then on no program could read the old crates, and the older version, which was still running, got
`DeclarationException` for good. No two declarations had conflicted.

**Cause.** A line records how many fields the type first had. The two lines differed in that, so they were taken for different types, and
every version was held to the last.

**Fix.** The rule of [tester-types-2](tester-types-2.md), which compares only fields. A version makes its objects under the last line that
admits it. An older enum is likewise let in by any line of its own.

**Tests.** `AfterALossTest.versionsThatNeverConflictedReadEachOthersObjects`, which fails without the fix, and `TypeLinesTest`.

**Cost.** None beyond that rule's. Until the lost line is back, the heap knows of no older version, and refuses a new program that has one.
