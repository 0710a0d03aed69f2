# operations-3: seeds that had lost their disks founded a second, empty cluster

**Status.** Fixed.

**Found by** review.

**How it showed.** Three seeds on one host were started on empty directories before they heard the other nodes. They founded a cluster, and programs
then used its empty heap. If they heard the others a little sooner, they took their new log into the real directory, and exited at each start.

**Cause.** Founding was what blank seeds did by themselves, and an empty disk looks the same on the first day as after a loss. Nothing tied a log to the
cluster that it was begun for.

**Fix.** Seeds found a cluster only on an order, from `driftwood init`, which is never saved (F1). They save its id before they begin its log, and then
join no other (F2). See [cluster-formation.md](../cluster-formation.md).

**Tests.** `BlankSeedsTest`, `BootstrapTest` (restarts on empty disks and in mid-founding, and an order given by mistake), and `FoundingTest` on real processes.
Both scripts showed the bug on the old build, and passed on the new, once each. One loses a disk in a power cut, so it first needed the manual's steps for that.

**Cost.** One more step in a deployment. The saved record and three membership messages have changed.
