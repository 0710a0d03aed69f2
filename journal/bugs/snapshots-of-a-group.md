# snapshots-of-a-group: a group whose members were all started on snapshots served the past, beside the rest

**Status.** Fixed.

**Found by** review.

**How it showed.** Three nodes that shared their shards with no other were started on snapshots of their volumes. Those shards went on from there, and status said that all was well.
So did a directory that had gone back, beside a node from later.

**Cause.** Two pasts were compared only between members of one group, and all of these had the same.

**Fix.** F6. Every node remembers the latest that it knows the directory to have committed, and the directory's members do so for every shard (`CommitWitness`). That goes with each heartbeat
and its answer, and is saved at most once a second. A member that hears of it in time reports it, so no recovery goes on without it. One that has gone on already stops, with `TWO PASTS`.
The latest disks, or `recover --force`, end either. A node takes nothing from one of another past, so to take that away is enough.

No recovery waits for a witness for [more than 2 s](hasty-recovery.md), since a shard must be able to restart while the directory is down. [What is left](whole-cluster-snapshot.md) follows from that.

**Tests.** `SnapshotsTest`, and the planted bug `no-witness`.

**Cost.** Protocol: a heartbeat and its answer have about 110 bytes more for each of the node's groups, or for every group between the directory's members. Format: the record `witnessed`.
Availability: one node from an undone time stops the directory until it is taken away and the directory's members are restarted. Speed was not measured.
