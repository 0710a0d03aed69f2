# whole-cluster-snapshot: a cluster whose disks have all gone back in time goes on unnoticed

**Status.** Open.

**Found by** review.

**How it showed.** Every node is started on a snapshot of its volume, without `driftwood restore`. All that was confirmed since is gone, and status says that all is well.

**Cause.** The disks are byte for byte those of a power cut at the moment of the snapshots, and a node has nothing else to go by. Its clock may say anything. So a rule that stopped
this would stop every restart after a power cut, which must need no operator. No fix is possible inside the cluster.

**Fix.** What is left of the undone time is used ([snapshots-of-a-group](snapshots-of-a-group.md)): one later node or disk stops the cluster when it is heard. These gaps remain:

- A witness is up to a heartbeat and a second behind, so a step back that is shorter than that is not seen.
- A group that recovers before it hears from a witness serves the past until it does: for a heartbeat, or for as long as the directory is down.
- A lineage has only the last three recoveries. A returning copy that is older than all three, and shorter than the log, is taken for a member that had fallen behind, and replaced ([tester-tools-6](tester-tools-6.md)).
- A program that was left running [is a witness too](running-program-snapshot.md), for itself alone: its word stops no group, since it may lie. No group serves it that lacks what it saw there.
  Another shard may, until the next renewal or call that shows it up, in these cases:
  - Every group that could tell is out of its reach for over 2 s. To wait longer would let one group that stays down stop all the others (R7).
  - The shard was founded after the snapshots, in both pasts, so it has had no restart to show.
  - The groups that could tell have each had three more full restarts before they hear from it, which is all that a lineage remembers.
  - Only the directory could tell, and it has been [forced on with a loss](tester-witness-1.md), which excuses what it lacks.
- Such a program is [refused for ever, and not expired](tester-witness-2.md), in these cases. It must be restarted.
  - It saw a forced recovery that was undone, and its lease is "never".
  - Its map is of the undone time, and leads to no leader: it lists no node that is a member, or it has never had the leader's address.

**Tests.** `SnapshotsTest.aClusterWhoseDisksHaveAllGoneBackSaysSo` is expected to fail.

**Cost.** None.
