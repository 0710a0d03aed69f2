# held-records-fill-heap-again: small records that were not all numbers filled the Java heap

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** The program of [read-records-fill-java-heap](read-records-fill-java-heap.md), with an enum in each point, ran out of memory at the 754th of 1,000 values. The last release held them all.

**Cause.** Only records of primitives went into bundles. Every other had a weak reference, which is larger than a small record.

**Fix.** Each record that outlives a collection is measured (`SmallValues`), and goes into a bundle if all that it holds comes to about 64 bytes or less besides its numbers, with no handle. A bundle now has 127.
To bundle every record would keep large values in the Java heap, and objects in the cluster, after the program had let go of them. A first limit of 256 bytes was lowered for that reason.

**Tests.** `HeldRecordsTest.thoseWithAnEnumFit` and `thoseWithAPlaceForAHandleFit` fail without the fix. The case that first showed it passes on real processes.

**Cost.** A record that is larger, or holds a handle or an object of a codec's own class, still takes about 36 bytes more than with the last release, or 80 once its class has been asked about. A small one takes about 5, but stays in the Java heap until more of its class are read.
