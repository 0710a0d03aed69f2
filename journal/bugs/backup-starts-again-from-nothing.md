# backup-starts-again-from-nothing: one node's restart makes a backup copy every shard again

**Status.** Open.

**Found by** an independent check, on real processes.

**How it showed.** Six nodes held 119 MiB, behind a link of 24 Mbit/s. One was restarted gracefully, half way through a backup. The count of copied bytes went back to nothing, and 220 and 244 MiB crossed the link, against 123 with no restart. The backups ended, and nothing was lost.

**Cause.** One failed read fails the whole attempt (`BackupAttempt.read`), and the next attempt takes a new cut and deletes every file. Only one member has a shard's cut, and it forgets that as it restarts. `BackupRun` makes eight attempts, of which the doubling of the hold can use four.

From reading alone: a source that crashes or falls silent does the same, and so does a view's copy. In a large cluster every node is a source, so a backup that takes longer than the gap between two restarts does not end during a rolling restart.

**Fix.** None was tried, for want of time. Two members could keep each cut, or one could keep it across a restart, so that only that shard is fetched again. Either changes the backup's protocol and what a member keeps on its disk.

**Test.** `BackupSourcesTest.aSourceThatRestartsCostsOnlyItsOwnShard` is expected to fail. It copies 18 MiB for a backup of 12.

**Cost.** None.
