# restore-on-mixed-sizes: a cluster restored on to nodes of different sizes never lets a program in

**Status.** Open.

**Found by** an independent check.

**How it showed.** A backup of 200 MB was restored on to three nodes of 43 MiB and three of 320 MiB. Every command succeeded. Two shards had all their members on the small nodes, whose disks filled, and 90 s later the cluster had not opened.

**Cause.** `RestorePlan.draw` deals shards out by the order of the addresses alone, and leaves the rest to the planner. That moves only a shard that is led or at rest. The directory is on the first three nodes too, so their full disks leave no coordinator. A salvage's `FirstMap` also picks members with no regard to room.

**Fix.** None yet. Let `--nodes` take sizes, print what each node must hold, and have a node refuse a plan that can't fit it. The test would then have to give the plan its sizes.

**Tests.** `RestoreOnMixedSizesTest.andIfTheyAreSmall`, which is expected to fail. The one before it has nodes of one size, and passes.

**Cost.** None.
