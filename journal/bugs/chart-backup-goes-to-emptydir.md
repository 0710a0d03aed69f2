# chart-backup-goes-to-emptydir: a backup through the chart's admin pod went with that pod

**Status.** Fixed in 0.3.0.

**Found by** an independent reading of the code at `6d3f2db9`.

**How it showed.** The only place that the pod could write to was an `emptyDir`. The manual says to take a backup before `helm upgrade`, which replaces the pod.

**Cause.** The chart had no place for backups.

**Fix.** A second idle pod has a volume at `/backups`, which outlasts the release. To give the admin pod that volume would tie it to one zone, and it is needed most when a zone is down.
Both pods' `/tmp` is now 16 MiB, so that a backup of any real size fails there. The stand-in kubelet does not enforce that size, so it is untested.

**Test.** `test_a_backup_outlasts_its_pod`.

**Cost.** One more pod and volume, unless `backups.size` is empty.
