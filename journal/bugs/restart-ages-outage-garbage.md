# restart-ages-outage-garbage: a new coordinator keeps all that was allocated earlier in an outage

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program died. Once partial cycles ran, another made 200 objects, the coordinator was restarted, and the objects were dropped. All were left after 20 cycles. With another node restarted, none was.

**Cause.** A new `GcCoordinator` begins with no outage boundary, and so opens another, though the directory and the shards still have the old one.

**Fix.** Rule Q7. The directory's replicated state now says whether every present program that has gone since the boundary was logged has named it. That is stricter than what a coordinator asks within its term. A second cycle under a boundary proves that its opening ended. With both, a successor knows all that its predecessor's safety rested on, since the rest of Q4 is kept by the shards and programs and asked in each cycle. It begins no cycle until it has listened for long enough to know who is silent.

**Tests.** `GarbageInAnOutageTest.evenIfItIsTheCoordinator` fails without the fix, and the script passes with it. `CycleHandoverTest` has the planted bug `broken-boundary-inherited`.

**Cost.** It needs protocol 10. In an outage, a new coordinator's first cycle begins after 2.2 s. A boundary is not inherited if a present program expired while it was being opened.
