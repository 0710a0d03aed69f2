# long-held-record-inherits: a record that was read long before a newer program came is taken for a constructed one

**Status.** Fixed.

**Found by** reasoning about the fix of read-records-fill-java-heap.

**How it showed.** A program read 5,000 records of one class. A newer program then declared, and stored a value. The first of those records, stored in that value's place, inherited its added field, and should have been refused. The last release does the same.

**Cause.** See [read-records-fill-java-heap](read-records-fill-java-heap.md).

**Fix.** Every record that is read is remembered again, for as long as it lives. The bound, and the signs that lifted it, are gone.

Two cheaper ways were weighed. To refuse every record that may have been forgotten would end inheritance in any program that has run for a while. A filter of identity hashes fills up, and then does the same.

**Tests.** `InheritanceTest.aRecordThatWasReadLongBeforeThereWasANewerProgramInheritsNothing` fails without the fix. `ReadRecordsTest.noRecordThatIsHeldIsForgotten` replaces the two tests of the bound.

**Cost.** The memory that [read-records-fill-java-heap](read-records-fill-java-heap.md) had saved: about 36 bytes for each record that a program has read and still holds.
