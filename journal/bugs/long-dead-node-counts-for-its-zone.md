# long-dead-node-counts-for-its-zone: the directory stays a voter short when a zone has lost its nodes one by one

**Status.** Fixed, and since [replaced](../keeping-apart.md). The directory now waits for any third zone, as shards do, until its nodes are drained or called gone. The record, its tests and the planted bug are no longer used.

**Found by** the simulator: "the cluster does not repair itself".

**How it showed.** Rack c lost its only node for good, and that was replaced. A new node joined in rack c, became one of the directory's five voters, and was lost for good too.
Its shards were repaired, and calls and cycles went on. But the directory kept it, beside two voters in each other rack, and their nodes never became ready.

**Cause.** It is what [lost-zone-keeps-directory-voter](lost-zone-keeps-directory-voter.md) left. The directory waits for a zone of several nodes that is down, since any replacement would give
another zone three voters of five. The first node had never been forgotten, so the zone counted as two.

**Fix.** The map records the nodes that died alone: those that were found dead while another node of their zone was up, or as the last of their zone. They don't count for the zone until they are heard again.
In an outage none is recorded, since every node of the zone is suspect by the time that the first is dead. The record is new in protocol 11. Until an upgrade is finished the directory waits as before, and `drain` ends that.

Two rules that need no record were rejected. To count only nodes that hold something is wrong, since an outage empties a zone's nodes too. To compare when they fell silent
fails in this very run, where the coordinator restarted, and both had been silent for as long as it knew.

**Tests.** `ZonePlacementTest.soIsAZonesLastNode` and the two after it, and `ZoneOutageTest.aZoneThatLosesItsNodesOneByOneIsNotWaitedForEvenByANewCoordinator`, which catches the planted `lone-deaths-forgotten`.

**Cost.** If just one node of a zone comes back from an outage, and then dies, the zone is not waited for. The directory then has three voters of five in one zone until any node of the lost one is back.
Shards are placed as before: for them such a zone is still down.
