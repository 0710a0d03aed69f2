# tester-ops-failing-disk: `recover SHARD` could start a shard empty over a good copy

**Status.** Fixed.

**Found by** a tester, by reading.

**How it showed.** It was not run on real nodes. A shard's only copy is on a node whose disk is full for the moment, and the command offers
to start it EMPTY on the others.

**Cause.** Only nodes that can use their disks counted as survivors.

**Fix.** No group is forced while a node that is heard has a copy and can't use its disk. The command names the node: mend the disk, or stop
the node to give the copy up.

**Tests.** `RecoveryLimitTest.aShardIsNotStartedEmptyOverACopyWhoseDiskHasAPassingFault`.

**Cost.** A node whose disk has failed for good must be stopped before its groups can be forced.
