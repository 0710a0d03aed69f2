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

That exchange was then designed, and not built. Before any node carries out the plan, each tells the first its site and sizes. That one deals the shards again, and each new source fetches its file from the old. All save the new plan, and restart on it.
Reading it against the faults that a founding must survive found three things that need a model first:

- A node whose directory is filled again from the first plan would found a shard on other members, and give it a second past. So the new plan needs a new cluster id, and such a node must be treated as a latecomer.
- If that node is the first, it would deal again while the rest are running.
- A node fixes its Java heap and its loops' shards from the plan as it starts, so every restore that is dealt again needs a restart of every node.

Two smaller ways don't reach the test's case, where the source itself is small and its disk has no room to log anything. One is to give a stuck shard a new epoch with larger partners, and the other is to found again on the same sources.
Until then, list only the large nodes in the plan, and add the small ones once the cluster has opened.

**Test.** `RestoreOnMixedSizesTest.andIfTheyAreSmall` is expected to fail. `smallNodesSayWhatTheyNeedAndTheClusterOpensOnceTheyHaveIt` follows the advice.

**A later look,** with no code. Two more ways were weighed. A founding node could run past its `disk` and `memory` until its shards had moved, but that breaks S8 and can get the process killed.
Or a node with no room could still log terms and changes of members, so that the directory ran and could give the shard new partners. That is a change to recovery in two places, and has no model yet.
