# two-stops-converted: directories of two stops of format 2 or 3 are converted together

**Status.** Open.

**Found by** an independent check, on real processes.

**How it showed.** Six nodes of format 3 were stopped and copied after a program had crashed. They ran again, and confirmed six writes. Three were then given their copies. The conversion succeeded, and three writes were gone.

**Cause.** These formats have no seal, and their nodes keep no word of other groups. `OneStop` knew an old shard by the last full cycle, which a crashed program holds up.

**Fix.** In part. A coordinator begins a cycle whenever it starts. So `convert` now refuses if one shard has had a later cycle than another, partial or not, and two of its nodes last wrote more than
4 s apart from all of the other's. Nodes that were stopped in turn can look the same, so `--allow-staggered` overrides that.

Cycles alone would refuse sound clusters, since a stop moves the coordinator, which begins a cycle. The first limit was 2 s, and it refused six nodes that had been told to stop at
one moment: three of them spent 3 s trying to hand over.

**What is left.** A mixture passes if its files have lost their times, as when all were copied at once without `-p`, or if no cycle began between the stops. All that `convert` sees is then what a power cut
in the middle of a cycle's start leaves. The members' identities in the directory's log might tell some of these, but only for nodes that are members of the directory. That was not built.
References are still compared by slot alone, so such a mixture may also point to a freed object.

**Tests.** `OneStopTest.shardsThatDifferInBothCycleAndTimeAreOfTwoStops`. `twoStopsAreToldApartThoughTheirFilesHaveLostTheirTimes` is expected to fail.

**Cost.** A cluster of five or more nodes that was stopped in turn, or whose clocks differ, may need `--allow-staggered`.
