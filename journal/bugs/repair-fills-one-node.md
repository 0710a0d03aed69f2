# repair-fills-one-node: one death filled a node, and allocations failed in a cluster that was half full

**Status.** Fixed.

**Found by** an independent check of 0.2.0, on real processes.

**How it showed.** Six nodes in three zones were each 47% full. One was killed or drained, and all its replicas were rebuilt on the other node of its zone, which then held 93%. Every shard had a member there, so adding a tenth to the data threw `HeapFullException`.

**Cause.** Any node on which a replica just fitted would do.

**Fix.** A repair, a drain or a third member takes no node past 90% (`Targets.leavesSlack`). The limit is higher where that would save nothing: up to the fill of the shard's other nodes, or a sixteenth over the cluster's mean.
Among nodes that are as far from the other members, those that stay under two thirds come first, and then the emptier. What can't be placed goes on with two replicas, and `status` names the zone that needs a node.

| idea | verdict |
|---|---|
| rebuild the rest in another zone | That gives it two voters, which [loses writes](repair-puts-majority-on-one-host.md). |
| a limit of two thirds | A replica is a third of a node. So no cluster that is over half full would ever be repaired, though the manual sizes them to two thirds, where a repair takes three nodes to 89%. |
| 90%, whatever the others hold | An empty node could not replace a dead one that was 95% full. |

**Tests.** `RoomForRepairsTest.aZonesLastNodeKeepsRoomForGarbageAndTheStatusAsksForAnotherThere` fails without the fix. The two after it hold the limit to what the manual allows, at up to 399 nodes.

**Cost.** In that cluster one shard of six has two replicas until a node is added, and a drain waits for that. Sizes include garbage, so near the limit a repair may wait for a sweep.
