# Backing up a running cluster

**Decision.** Every leader logs a cut and holds its next entry until all have done so, which takes one round trip. A follower then takes an ordinary checkpoint at the cut, and the command copies that.

**The problem.** A backup stopped the whole cluster for 35 s, took 3.8 GB for a heap of 100 MB, and could be restored only at the same addresses.

## The cut

| option | for | against |
|---|---|---|
| Lai and Yang's: every frame carries the highest backup that its sender has heard of, and a shard logs its cut before it acts on a higher one. [The new frames](next-frames.md) had room for it | No write ever waits | Each kind of frame that can carry a cause must have the number, programs' too, and one that is forgotten tears a backup silently. The directory must seal it, since a program may lie. A cause that passes between two programs by another way can be missing |
| **Hold the writes until every shard has its cut** | It is a true instant, so it is also right for those causes. No frame changes, no client knows of it, and nothing is paid between backups | Writes wait for a round trip, and for up to the limit if some node is slow just then |

I built only the second. A pause of a few milliseconds once a backup is far less than an election's 300, and it does not show in a p99. The doubt is at 400 nodes, where some leader is nearly always in a stall,
so the pause is that of the slowest. The limit doubles from 20 ms to 320 for that. **It has not been run at that size.** If the pause matters there, the first option is the answer.

No clock is trusted. The limit only ends a hold. What makes the backup count is that each leader, after the command had heard from all, has proposed nothing since its cut, and is confirmed by a majority.
So an idle shard whose limit has passed does not spoil it. The planted bugs `backup-after-hold` and `backup-from-deposed-leader` leave out one half each.

## The copy

I first meant to stream from the heap's copy-on-write snapshot. But a heap has only one, so checkpoints would have had to wait, and a slow reader would have had the node copy its whole shard in memory.
A checkpoint's file is paced and budgeted already, and a reader keeps it. The cost is one more checkpoint for each shard. A node that is short of disk drops the file, and the backup fails.

The files are the checkpoints' own chunks, unpacked. So a backup is in a disk format, and a later release's `convert` must learn to read it.

## Reading one

To restore into an embedded cluster would take three copies in memory, a temporary directory, and sockets that any local user could read through. To decode the files apart from the shard would repeat its logic, down to
finishing the transactions that the cut caught half way. So `BackupHeap` loads real shards, gives each a log that commits at once, and lets them settle among themselves. An ordinary client talks to them through memory.
They have since come to be [paged from their files](paged-backups.md), and settled directly.

## Not done

An export shows a map's nodes rather than its keys. At first only the simulator took such backups during its faults. Torture has since been given a round of them.
All the data passes through the machine that runs `backup`, though not through any one in a restore.

## Beside a load

One run, on four cores of a crowded machine, so it only steers. Four nodes had three cores, and the command shared the fourth with the planner, at 5,000 replans a second. Steps of 8 s ran in turn without a backup and with one.
Their p99 was 25.6 and 89.3 ms, 22.6 and 34.4, and 18.4 and 24.2. The aim is a rise of at most a half, and two of the three missed it. How much is due to the shared core is not known, and full load has not been tried.
Each backup took 105 or 106 MiB for a heap of 109, and 5 to 6 s.

## Keeping the link busy

A loop's cuts all begin at once, and used to share its 33 MB/s of checkpoints, so they all ended together. With 830 MB in 16 cuts on each node, nothing could be copied for 23 s.
They are now written one after another, unless one has much to copy on write, and the copy begins after 2 s. [The runs](../results/large-backup.md) have the figures.

A cut still can't be read while it is being written, and a loop writes no faster for a backup. So a few nodes, or nodes with one large shard each, can't fill a quick link.
