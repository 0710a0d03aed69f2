# operations-1: a restore after the cluster had grown freed reachable objects

**Status.** Fixed.

**Found by** review.

**How it showed.** Four nodes were put back from a backup, and started with a fifth that had joined since. Some shards went on from the backup, and others from
the fifth's later logs. Reachable objects were freed.

**Cause.** A restored cluster kept its id, so a node from the time that was undone was one of its own.

**Fix.** `driftwood restore` gives the cluster a new name, id and secret (F4). Nodes that are put back by hand wait, and say why (F5). See [restoring.md](../restoring.md),
which also says what can still not be seen: snapshots of whole volumes, and copies of killed nodes, that are started without the command.

**Tests.** `BackupTest`, and `RestoreTest` on real processes. Torture and the outside check restore in the new way.
On real nodes, the script that found it showed the bug on the old build, and passed on the new, once each.

**Cost.** A restore needs the whole backup in one place, with room for a copy, and a new name in every node's settings. A clean stop
writes one small file, and a start one record. Nodes whose directories have all been moved wait until a file is removed.
