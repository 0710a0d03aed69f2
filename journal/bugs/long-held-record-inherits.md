# long-held-record-inherits: a record that was read long before a newer program came is taken for a constructed one

**Status.** Open.

**Found by** reasoning about the fix of read-records-fill-java-heap.

**How it showed.** A program read 5,000 records of one class. A newer program then declared, and stored a value. The first of those records, stored in that value's place, inherited its added field, and should have been refused. The last release does the same.

**Cause.** See [read-records-fill-java-heap](read-records-fill-java-heap.md).

**Fix.** To remember every record was tried, and is exact. It doubled the memory of programs that have only one version. Nothing is lost here, since the replaced value's newer data is kept.

**Tests.** `InheritanceTest.aRecordThatWasReadLongBeforeThereWasANewerProgramInheritsNothing` is expected to fail.

**Cost.** None.
