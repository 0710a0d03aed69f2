# restore-on-mixed-sizes: a cluster restored on to nodes of different sizes never lets a program in

**Status.** Open. A plan that is given the sizes of the nodes now keeps within them.

**Found by** an independent check.

**How it showed.** A backup of 200 MB was restored on to three nodes of 43 MiB and three of 320 MiB. Every command succeeded. Two shards had all their members on the small nodes, whose disks filled, and 90 s later the cluster had not opened.

**Cause.** `RestorePlan.draw` deals shards out by the order of the addresses alone, and leaves the rest to the planner. That moves only a shard that is led or at rest. The directory is on the first three nodes too, so their full disks leave no coordinator. A salvage's `FirstMap` also picks members with no regard to room.

**Fix.** `restore --memory` takes each node's size. Each shard then goes to the three nodes with the most left, the directory goes to the largest, and a plan that can't fit is refused. Without it, the command says how much a node must hold.

A plan is made before any node runs, so it can't find the sizes itself, and one that was not told them still gives a cluster that does not open. That is why the script, which gives none, still fails. The backup is unharmed, and can be restored again.

To have a node refuse to start on a share that is too large was weighed, and not built. A founding needs a report from every member, so that would stop clusters that open today, with one small node in a group.

**What is left to try.** A group can't change its members until two of them hold its state, and here even the source has no room to log. So the nodes would have to exchange their sizes and their files before the groups are formed. A salvage's `FirstMap` needs the same for a shard with only one copy.

**Tests.** `RestoreOnMixedSizesTest.andIfTheyAreSmall` and `noPlanIsMadeForNodesThatAreAllTooSmall`. `evenIfThePlanWasNotToldSo` is expected to fail.

**Cost.** One option. With it, the order of the nodes no longer keeps zones apart, and the planner does that once the cluster runs.
