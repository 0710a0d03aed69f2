# dead-voter-has-no-spare: the directory keeps a dead voter if its only spare would give one zone a majority

**Status.** Fixed.

**Found by** seeds 22002990 (with `--only collections`) and 22004467, at `e7596f0b`: "the cluster does not repair itself".

**How it shows.** Zones a, b and c had three, one and two running nodes, and the directory's voters were two, one and two of those. One node of c was lost for good. Its shards were repaired, and calls and cycles went on.
But the directory kept it, and no node became ready again. Nothing was lost.

**Cause.** The only spare was in a, which would then have had three voters of five. `PlacementPlanner.bestStopgap` refuses that while the dead node's zone has any other node, since it takes the zone for down. Here that other node was up.
It is what [long-dead-node-counts-for-its-zone](long-dead-node-counts-for-its-zone.md) left.

**Fix.** When no node may take a dead or draining voter's place (R15), the directory does without it, provided that the rest are still in three domains. It then shrinks to one voter in each.
The last voter of a third domain stays, since it may come back and [make up for the loss of another](repair-puts-majority-on-one-host.md).

**Test.** `ZonePlacementTest.aDeadVoterGoesThoughTheOnlySpareIsInAZoneWithTwo` fails without the fix.

**Cost.** The directory has three voters until there are nodes for five again.
