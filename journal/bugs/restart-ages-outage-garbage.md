# restart-ages-outage-garbage: a new coordinator keeps all that was allocated earlier in an outage

**Status.** Open.

**Found by** an independent check.

**How it showed.** A program died. Once partial cycles ran, another made 200 objects, the coordinator was restarted, and the objects were dropped. All were left after 20 cycles. With another node restarted, none was.

**Cause.** A new `GcCoordinator` begins with no outage boundary, and so opens another, though the directory and the shards still have the old one.

**Fix.** None yet. Begin with the directory's boundary, if its opening cycle ended. Q4 already abandons a cycle if a party has forgotten it. Two things stand in the way. A new coordinator does not yet know who is silent, and a full cycle makes the shards drop the boundary. And `departuresKeptBoundary` does not outlive a term, though safety rests on it.

**Tests.** `GarbageInAnOutageTest.evenIfItIsTheCoordinator`, which is expected to fail. The one before it restarts another node, and passes.

**Cost.** None.
