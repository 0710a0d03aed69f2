# long-dead-node-counts-for-its-zone: the directory stays a voter short when a zone has lost its nodes one by one

**Status.** Open. Nothing is lost, and no answer is wrong.

**Found by** the simulator: "the cluster does not repair itself".

**How it showed.** Rack c lost its only node for good, and that was replaced. A new node joined in rack c, became one of the directory's five voters, and was lost for good too.
Its shards were repaired, and calls and cycles went on. But the directory kept it, beside two voters in each other rack, and their nodes never became ready.

**Cause.** It is what [lost-zone-keeps-directory-voter](lost-zone-keeps-directory-voter.md) left. The directory waits for a zone of several nodes that is down, since any replacement would give
another zone three voters of five. The first node had never been forgotten, so the zone counted as two.

**Why it is open.** The planner can't tell this from an outage. To count only nodes that hold something is wrong, since an outage empties a zone's nodes too. To compare when they fell silent
fails in this very run, where the coordinator restarted, and both had been silent for as long as it knew. The map would have to record that a node has been replaced, and when.

**Way out.** `drain` the dead voter. By reading, to `forget` the first node does as well, and `status` suggests that.

**Test.** `ZonePlacementTest.soIsAZonesLastNode`. A sweep of the simulator can meet it again.
