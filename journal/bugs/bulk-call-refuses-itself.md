# bulk-call-refuses-itself: one `putAll` overran the client's queues on an idle cluster

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** With 256 MiB and eight loops, a `putAll` of 400 values of 100 KB threw `PartlyDoneException` each time. No release had this bug.

**Cause.** The fix of queue-outgrows-its-limit left such a program 8 MB for one shard on one loop. The rounds of `putAll` were bounded only in keys.

**Fix.** A round also ends once it has 4 MiB, or a 512th of the Java heap if that is less. To give each loop the whole budget was rejected, since one shard that is away could then take all of it.

**Tests.** `ClientMemoryTest.aPutAllThatIsLargerThanTheClientsQueuesGoesIn`.

**Cost.** A `putAll` of large values, or a `getAll` of long keys, takes more round trips. That was not measured.
