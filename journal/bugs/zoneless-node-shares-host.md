# zoneless-node-shares-host: a missing `rack` or `zone` put two replicas of every group on one host

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** One host was in rack a, and two in rack b. A second node was started on the first, with its `host` but no `rack`. Within 15 s a replica of every group had moved to it, and the loss of that host then stopped the cluster.

**Cause.** A node with no label is in a rack and a zone that are named after its host. So that host was in two racks, and the planner shuns a shared rack far more than a shared host.

**Fix.** To the planner, two nodes on one host share a rack or a zone if either lacks that label. To say so whatever their labels would ignore the zones of a trial cluster on one machine. So labels that differ, if only by a slip of spelling, are still believed. `safe-to-stop --rack` still names only the nodes that have the label.

**It came back once.** The fix of [zoneless-node-gets-no-share](zoneless-node-gets-no-share.md) turned this rule off on a host whose nodes have different labels, and counted dead nodes.
So a host with one live node in rack a, a dead one that had been in rack b, and a new one with no rack got two replicas of every group. To count only live nodes would have left the same hole for the grace period,
and made the placement depend on who is up. The exception is for trials on one machine, so it now applies only while the map has fewer than three hosts, where no placement can keep replicas apart anyway.

**Tests.** `HostsTest.aNodeWhoseLabelWasLeftOutSharesNoGroupWithItsHostsOther`, and `norBesideADeadNodeOfThatHostWhichHadAnotherLabel`, which failed without the second fix.

**Cost.** None.
