# restore-on-mixed-sizes: a cluster restored on to nodes of different sizes never lets a program in

**Status.** Open.

**Found by** an independent check.

**How it showed.** A backup of 200 MB was restored on to three nodes of 43 MiB and three of 320 MiB. Every command succeeded. Two shards had all their members on the small nodes, whose disks filled, and 90 s later the cluster had not opened.

**Cause.** `RestorePlan.draw` deals shards out by the order of the addresses alone, and leaves the rest to the planner. That moves only a shard that is led or at rest. The directory is on the first three nodes too, so their full disks leave no coordinator. A salvage's `FirstMap` also picks members with no regard to room.

**Fix.** None yet. An option, `restore --memory`, was built at `e2df9974`. It took each node's size, gave each shard to the three nodes with the most left, and refused a plan that could not fit. That worked, but a plan that was not told the sizes still gave a cluster that did not open. So it was a feature and no fix, and was taken out again. A plan is made before any node runs, so it can't find the sizes itself.

To have a node refuse to start on a share that is too large was weighed, and not built. A founding needs a report from every member, so that would stop clusters that open today, with one small node in a group.

That was then measured, with nine choices of small nodes among the six. Each of five with one small node opened, whether or not that was a source. Each of four with two or three in one group did not, and in one of those the source was large. So no node can tell by itself, as it starts, that the restore will fail, and no earlier step knows a size.
The first step that can fail is `status --check`. It did, but said only that the founding needs every node, and all were up. It now also says what room is needed, and what to do.

**What is left to try.** A group can't change its members until two of them hold its state. So the nodes would have to exchange their sizes and their files before the groups are formed. A salvage's `FirstMap` needs the same for a shard with only one copy.

**Test.** `RestoreOnMixedSizesTest.andIfTheyAreSmall` is expected to fail. `smallNodesSayWhatTheyNeedAndTheClusterOpensOnceTheyHaveIt` follows the advice.
