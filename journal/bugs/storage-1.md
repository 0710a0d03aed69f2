# storage-1: a term that only one disk knew was used again, and an old disk undid confirmed writes

**Status.** Fixed.

**Found by** review, and shown on real processes.

**How it showed.** A node was elected while its disk stalled, and sent entries of its new term to one follower. After a power cut the group recovered
without that follower's disk, and used the term again. When the disk came back, log matching took its entries for the confirmed ones.

**Cause.** A vote for another waited for the disk, but a candidate counted its own at once. A full-restart recovery claims the highest reported term plus one,
which is new only if every term that has entries is on two disks.

**Fix.** A leader sends nothing until its term is on its own disk (`Leader.endTurn`). That covers every way of becoming one. Its sync overlaps with its voters'.

**Tests.** `ReusedTermTest`, and the planted bug `entries-before-their-term`. The simulator's old disk may now be the very one that was taken out.
The script exited with 1 on the old code. Its step with an empty disk now waits for an operator ([consensus-1](consensus-1.md)), so it was run with an old disk
there instead: 0, three times, each of which used the term again.

**Cost.** A failover waits for the slower of the candidate's sync and its voter's. Not measured.
