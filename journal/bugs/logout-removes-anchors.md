# logout-removes-anchors: anchors that were deleted under a running node were not written again

**Status.** Fixed in 0.3.0.

**Found by** an independent check of real processes at `6d3f2db9`.

**How it showed.** The nodes' directory in `/dev/shm` was deleted, as systemd-logind does at an ordinary user's last logout. Nothing was logged. Started later on snapshots, the cluster served old data as current.

**Cause.** A node mapped its anchor once, and went on storing to the unlinked file.

**Fix.** A thread compares each anchor's identity by `stat` four times a second, and once more at a stop. It never opens the file, since to close any channel on it would drop the lock. One that has gone is written again from
its own memory, under a lock that the loops' stores share, so none falls between the copy and the change of mapping. A failure to write one is tried again, and is a notice in `status`. An error in reading the anchors now stops the start, where it
used to pass for having none.

The first version did not make the directory that `anchors` names again, which a check of the fix found.

**What is left.** Nobody can renew an anchor that is deleted while its node is stopped, or within a quarter of a second of a crash. That is the same as a reboot ([whole-cluster-snapshot](whole-cluster-snapshot.md)).
So the manual's unit now keeps them in a preserved `RuntimeDirectory`, and has a system user, either of which logind leaves alone. That unit was not run under systemd.

**Test.** `AnchorFilesTest`, which asks the kernel whether the lock is still held. logind itself was not run.

**Cost.** An uncontended lock for each batch of the log, beside its syncs. It was not timed.
