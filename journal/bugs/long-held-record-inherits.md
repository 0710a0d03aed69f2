# long-held-record-inherits: a record that was read long before a newer program came is taken for a constructed one

**Status.** Fixed.

**Found by** reasoning about the fix of read-records-fill-java-heap.

**How it showed.** A program read 5,000 records of one class. A newer program then declared, and stored a value. The first of those records, stored in that value's place, inherited its added field, and should have been refused. The last release does the same.

**Cause.** See [read-records-fill-java-heap](read-records-fill-java-heap.md).

**Fix.** Every record that is read is remembered again, for as long as it lives. The bound, and the signs that lifted it, are gone.

A weak reference for each brought [read-records-fill-java-heap](read-records-fill-java-heap.md) back: its program ran out of memory at the 755th value. So records of only numbers that have outlived a collection are kept in bundles of 31, of which one is held weakly and the others strongly (`WeakRecords`). When that one dies, the others get weak references again.

Two cheaper ways were weighed. To refuse every record that may have been forgotten would end inheritance in any program that has run for a while. A filter of identity hashes fills up, and then does the same.

**Tests.** `InheritanceTest.aRecordThatWasReadLongBeforeThereWasANewerProgramInheritsNothing` fails without the fix. `ReadRecordsTest.noRecordThatIsHeldIsForgotten` replaces the two tests of the bound.

`oneThatOutlivesThoseReadWithItIsRememberedAndAllAreLetGoInTheEnd` is for the bundles.

**Cost.** These figures are from before [held-records-fill-heap-again](held-records-fill-heap-again.md) and [one-put-async-fills-heap](one-put-async-fills-heap.md). Each record that a program has read and still holds takes about 36 bytes more, or 7 in a bundle. It takes about 80 once the program has copied a record of that class, as `putAsync` and `load` may.
The JVM's collector again has a weak reference to clear for each record that was read, which lengthens its pauses: see [moved-record-inherits](moved-record-inherits.md). The memory is given back only as more of that class are read.
To read 16 million nested records in a heap of 256 MB took 17 s, against 9 s with the last release, in one run on a crowded machine.
