# two-stops-converted: directories of two stops of format 2 or 3 are converted together

**Status.** Open.

**Found by** an independent check, on real processes.

**How it showed.** Six nodes of format 3 were stopped and copied after a program had crashed. They ran again, and confirmed six writes. Three were then given their copies. The conversion succeeded, and three writes were gone.

**Cause.** These formats have no seal, and their nodes keep no word of other groups. `OneStop` knew an old shard by the last full cycle, which a crashed program holds up.

**Fix.** In part. A coordinator begins a cycle whenever it starts. So `convert` now refuses if one shard has had a later cycle than another, partial or not, and two of its nodes last wrote more than
4 s apart from all of the other's. Nodes that were stopped in turn can look the same, so `--allow-staggered` overrides that.

Cycles alone would refuse sound clusters, since a stop moves the coordinator, which begins a cycle. The first limit was 2 s, and it refused six nodes that had been told to stop at
one moment: three of them spent 3 s trying to hand over.

That missed copies whose files had lost their times: with every file touched, the script lost three writes again. So `convert` now also reads the members' identities in each shard's log.
None outlives its process, so one entry that replaces every voter marks a restart. It refuses if the shard that is ahead has restarted since it was at the other's cycle, or if its checkpoint is too new to tell.
The script then passes with and without the times, and so does its control. The identities in the directory's log, which we had first meant to use, say nothing of nodes that are not its members.

**What is left.** A mixture passes if no cycle began between the stops. That takes some nodes that were stopped, copied and started again while the directory ran on, or that ran without it. Shards that share no node then
keep no word of each other. One also passes if its times are lost and the later nodes were never restarted together. To refuse on the files' times alone would refuse most clusters that were stopped in turn, and teach their operators to vouch without looking.
References are still compared by slot alone, so such a mixture may also point to a freed object.

**Mitigation.** The evidence that a fix needs was never stored, so `OneStop` gets no further signs. For these formats `convert` always prints each node's last write, and with five nodes or more it needs the operator's word, `--one-stop`. Among fewer, any two shards share two nodes, so a mixture shows among one shard's copies. The word is a new option because `--allow-staggered` switches the signs off, and they can only show with five nodes: to demand that one would have made them dead code.

**Tests.** `ConvertTest.fiveNodesOfAReleaseThatKeptNoProofNeedTheOperatorsWord`, `OneStopTest.shardsThatDifferInBothCycleAndTimeAreOfTwoStops` and `twoStopsAreToldApartThoughTheirFilesHaveLostTheirTimes`. Only the script shows that the reader finds a restart. `twoStopsAreToldApartThoughNoCycleBeganBetweenThem` is expected to fail.

**Cost.** A cluster of five or more nodes needs `--one-stop`. One that was stopped in turn or just after a start, or whose clocks differ, may need `--allow-staggered`.
