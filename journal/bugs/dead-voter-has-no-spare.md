# dead-voter-has-no-spare: the directory keeps a dead voter if its only spare would give one zone a majority

**Status.** Open.

**Found by** seeds 22002990 (with `--only collections`) and 22004467, at `e7596f0b`: "the cluster does not repair itself".

**How it shows.** Zones a, b and c had three, one and two running nodes, and the directory's voters were two, one and two of those. One node of c was lost for good. Its shards were repaired, and calls and cycles went on.
But the directory kept it, and no node became ready again. Nothing was lost.

**Cause.** The only spare was in a, which would then have had three voters of five. `PlacementPlanner.bestStopgap` refuses that while the dead node's zone has any other node, since it takes the zone for down. Here that other node was up.
It is what [long-dead-node-counts-for-its-zone](long-dead-node-counts-for-its-zone.md) left.

**What is left to try.** Go on with three voters, one in each zone. To take the spare would make the directory depend on zone a. From reading, `drain` of the dead node does take it, and a new node in b or c ends the wait too.

**Test.** `ZonePlacementTest.aDeadVoterGoesThoughTheOnlySpareIsInAZoneWithTwo` is expected to fail.
