# read-records-fill-java-heap: remembering the records that were read doubled a program's memory

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program with one version and 256 MB held 1,000 values of 5,000 nested points, and ran out of memory at about the 765th. The last release held them all.

**Cause.** [moved-record-inherits](moved-record-inherits.md) kept a weak reference to every record that was read.

**Fix.** Only the latest 4,096 or so of a class are remembered, until the program has a sign of a newer version of it: a longer declaration, or more in a value that it reads or replaces. From then on all are. The references that are let go die young, and the collector need not copy them.

Two exact ways were thought through. One reference for a whole list misses an element that outlives the list. A filter of identity hashes can never forget, and so fills up.

**Tests.** `ReadRecordsTest.aProgramWithOneVersionKeepsLittleForTheRecordsThatItHolds` fails without the fix.

The bound and its test have since been replaced by bundles, which are exact, but save memory only for [small records](held-records-fill-heap-again.md).

**Cost.** The bound caused [long-held-record-inherits](long-held-record-inherits.md). And a program that has met a newer version of a record still pays for each instance that it reads.
