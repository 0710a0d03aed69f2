# moved-record-inherits: a record that an older program moved took the newer fields of the value that it replaced

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A newer program stored that Ann owes 500 and Bob owes 0, in an added component. An older program swapped their seats, by putting the very records that it had read. Bob then owed 500 too.

**Cause.** A record was remembered only if it had been read with something more than it has a place for. So one whose added fields were all zero, or that an older program had stored, was taken for
one that the program had constructed, and inherited. The same held for a nested record, and for one that was read with fewer added fields than the value that it replaced.

**Fix.** Every record that is read is remembered, by identity, in `ReadRecords`. Such a record is stored with what it was read with, and is never merged with what it replaces.
`Schema.copyOf` gives a copy that counts as read only if its original does, at every depth. Three cheaper rules were thought through, and none is exact.

- To remember a record whenever its object has more fields, even empty ones, misses every object that an older program made.
- To remember it whenever the registry lists more misses a program that was running before the newer one declared, which is the usual case. Nor does the registry record a widening.
- To begin when the first newer object is met misses a swap that reads Bob before Ann.

Three smaller faults were mended with it. A nested record whose added string was null could be stored as an object, where the string read as empty, and that is now refused.
An element was taken for changed if a set inside it was in another order, or if it had a number that the newer program had retired. And one of two lookalikes in a list could not be removed even by keeping the very other.

Both halves of this fix were later changed: see [received-record-wipes-newer-fields](received-record-wipes-newer-fields.md) and [read-records-fill-java-heap](read-records-fill-java-heap.md). The costs below are from before that.

**Tests.** In `InheritanceTest`: `twoRecordsThatChangePlacesEachKeepTheirOwnAddedFieldsThoughOneIsZero`, `everyWayToReplaceAValueTellsARecordThatWasReadFromAnEqualOne`,
`aRecordThatWasReadBeforeThereWasANewerProgramInheritsNothing`, and one for each of the smaller faults. All fail without the fix.

`TwoVersionsFuzzTest` has two versions make random calls, and checks them against a model of the manual. Its usual seeds fail if this bug, or [copy-after-set-loses-data](copy-after-set-loses-data.md), is put back. It passed 140 seeds of 400 steps.

**Cost.** At first every record took a weak reference, and the young pauses of the benchmark's planners rose from 1 to 36 ms to 85 to 281 ms, on a crowded machine. So an object of only numbers and handles is now remembered by its first handle,
which is as exact and needs no weak reference. The pauses were then 2 to 48 ms, beside 3 to 72 ms for the release. Such a handle keeps its record in the Java heap. The automatic scope can't do that, since the record's other handles would then keep their objects.

Each other record that any program reads still takes a weak reference, which the JVM's collector has to copy and clear. A loop that made a record and 500 bytes of other garbage, in a heap of 512 MB, took
this long for each record. It ran once for each figure, on a busy machine.

| | G1 | G1's mean young pause | ZGC |
|---|---|---|---|
| not remembered | 40 ns | 2 ms | 40 ns |
| straight into a weak table | 950 ns | 102 ms | 2,500 ns |
| **into a queue, and into the table only when some record is asked about** | 280 ns | 36 ms | 670 ns |
