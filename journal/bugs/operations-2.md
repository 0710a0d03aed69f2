# operations-2: after a restore, one old disk undid confirmed writes

**Status.** Fixed.

**Found by** review.

**How it showed.** The cluster was restored to Monday, and went on. One node was then started on Tuesday's copy, and served Tuesday's values. A program that had been
left running shared its id with a new one, and saw its objects.

**Cause.** The restored cluster used the same terms, indexes, program ids and keys again, under the same identity.

**Fix.** That of [operations-1](operations-1.md). Tuesday's disk is refused by name as its node starts, and the old program's key is worth nothing under the new secret.

**Tests.** `BackupTest`, and `RestoreTest` on real processes.
Both scripts showed the bug on the old build. On the new, the old disk is refused, and its script passes once the disk is emptied. All 50 reads of the old program
are refused, and the new program's are right. That script calls this undecided, since it expects "expired", which a client can't know of a cluster that no longer answers.

**Cost.** As for operations-1.
