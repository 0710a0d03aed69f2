# backup-starts-again-from-nothing: one node's restart made a backup copy every shard again

**Status.** Fixed in 0.3.0, once the upgrade is finished.

**Found by** an independent check, on real processes.

**How it showed.** Six nodes held 119 MiB, behind a link of 24 Mbit/s. One was restarted gracefully, half way through a backup. The count of copied bytes went back to nothing, and 220 and 244 MiB crossed the link, against 123 with no restart. In a large cluster every node is a source, so no backup could end during a rolling restart.

**Cause.** Only one member had a shard's cut, and it forgot that as it restarted. One failed read failed the whole attempt, and the next took a new cut.

**Fix.** K3: the member keeps the cut across a restart, and the command waits for it. The same case now sends 123 MiB.

- A named record lists each kept cut and its file, so that a start does not take the file for a spare. If the checkpoint was not finished, the replay of the log begins it again as it passes the cut.
- A new step, `fetch`, says at which chunk and byte to go on, so nothing is read or sent twice. Its answer names the file. The command refuses to join two, since the same state can be written in other chunks.
- The command reads the other shards while a source is away. It gives up once it has stood idle for as long as it had worked, which is what a new cut would cost, or after ten minutes.
- A cut lapses 15 s after the command's last word. That is counted in ticks, so a paused node does not lose it. Each shard's cut is let go as soon as it has been copied.
- Beside restarts some lead has nearly always moved since the status, so the cut is tried at each member. Failures before the cut cost the cluster nothing, and are not counted for 30 s. Nor are the doublings of the hold.

**What was weighed.** Two members could keep each cut. That would also outlast a death, but not a rolling restart, which comes to both. And both followers would write a checkpoint at once, so that every commit waited for one of them.
To find the place again by reading through the file needed no new step, but would have competed with the node's replay for its disk.

**What it does not cover.** A source that is lost for good, loses its disk, or needs the file's room. Nobody then has the cut, and the backup begins again.

**Tests.** `BackupBesideRestartsTest`, and `BackupSourcesTest.aSourceThatRestartsCostsOnlyItsOwnShard`. In the simulator's storms half of the backups now read slowly, and none may have a write from after its instant. Two planted bugs are caught by that first test: `backup-resumes-latest-checkpoint` and `backup-joins-two-files`. A third, which took a kept file for a spare at a restart, was not, since no checkpoint there reuses that file.

**Cost.** A source writes a small record three times for each backup or view. If it has died, the backup takes up to half as long again as it did. A backup of a cluster with a shard down fails after 34 s, and not 4.

**A question for several machines.** Does a backup of 400 shards and 20 GiB end beside a load and three restarts, how busy does it keep its link or disk, and does the restored cluster have the same contents?
Three replicas of that, on the 25 nodes that 400 shards need, don't fit on one machine beside other work. [The run](../../results/large-backup.md) takes 25 machines of two cores, and one of four.
