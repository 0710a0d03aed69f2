# Anchors: noticing a disk that has gone back in time

**Decision.** For each of a node's logs, its machine keeps one page on tmpfs that says how far the log had got under each recent start (F9, `Anchor`). A log that falls short is marked as an old copy in its first batch.
An anchor can only delay or refuse. It never proves a disk current, and no message or file format changes.

## The problem

If most of a group's nodes are started on snapshots, their disks are byte for byte those of a power cut, and confirmed writes are lost unnoticed ([whole-cluster-snapshot](bugs/whole-cluster-snapshot.md)).
Only something outside the disks can tell. A machine's memory is outside them, and outlasts the usual way of going back: stop the service, swap the volume, start the service.

Letting a restarted replica resume its identity when its anchor matches was designed too, and put off. That would trust an anchor, and beside pledges (R11) one old disk could then lose a write.

## What the first design missed

It had one file for each cluster, node and log, with the disk's recent starts and one durable end. A disk was old if its latest start was listed and its log ended sooner. All of these were found by reading, before it was built.

| flaw | what was done |
|---|---|
| **The remedy was condemned.** A node on a snapshot opens a new segment, and so soon writes past where its latest disk ends. Put back, that disk has a listed start and an earlier end. With all three marked, a mistake that lost nothing would have taken a salvage. | Each start has a reach of its own. A start raises it only to just past the end that it found, which a later disk exceeds. |
| **A crash could launder an old disk.** The first batch moves the end to a new segment, which may be past the anchor's. Other loops write theirs before their members exist, and so before `Replication` could mark them. | The logs are judged before any loop runs, and the marks are in the first batch, as for a lost end (S12). |
| **The start had to wait for the marks,** or a crash between them would hide the old start. | The new anchor begins with a reach for the new start, so the order of the two writes does not matter. |
| **A new node knows neither its cluster nor its id,** and so could not name its anchor in its first life. A data directory's path is no name either: containers share `/data`. | An anchor is named by the start that made it, and found by the start that a disk names. Starts are random, so two nodes are never confused. |
| **A restored cluster has its backup's starts.** Tried out beside the original, it would have made the original's disks look old. | An anchor names its cluster. A disk with a founding's plan is not judged, and its starts are not taken over. |
| **Marks would spoil a backup that was put back by hand,** which F5 holds back untouched so that it can still be restored. | A known copy is not judged. Its logs are marked anyway if it is ever let in. |

The simulator's check that no untouched disk is taken for old then failed 13 seeds of 200. A loop with no groups writes nothing, so its latest log is the same as its snapshot, and was rightly found behind the snapshot's run.
Nothing was marked, but the node logged an error about a good disk. A log with no groups is no longer judged.

Two seeds were left, and they were a real fault. A node on a snapshot crashed with its first batch on the disk and its start not. The next start took that end for the earlier start's, raised its reach, and so condemned the latest disk.
The same reading showed a wider hole: after a reboot every earlier start was given the present end as its reach, so a reboot while on the snapshots would have condemned it too.
Now a reach is not raised past where a successor took over, and the record of starts also says where each found the log. Earlier releases ignore those numbers.
What is left needs that crash, within the first milliseconds, and then a reboot: the latest disk may then count as old. If most of a shard's do, it takes a salvage, which loses nothing.

## What an independent check found

Four kinds of old disk passed with no reboot, and the cluster served old data from them.

| disk | what was done |
|---|---|
| **The one that a snapshot had replaced.** Each node in turn ran on a snapshot, caught up, and confirmed writes. Then the latest disks were put back, as the manual said. Their starts' reaches had never moved. | Fixed. The anchor notes when a node that had gone back has caught up, and every earlier start is then old. To condemn the former disk at the first batch would spoil the remedy. To do it for each group would be exact, but needs a list of groups in the anchor. That was [added later](bugs/stuck-group-shields-former-disk.md). |
| One that an empty disk had stood in for (shown by a test, not on real nodes) | Fixed later, as below. An empty disk names no start. |
| One from the moment before a node went back to 0.1.0 | Fixed later, once the node has come forward again. That release keeps no anchor, and drops the found ends from the record of starts. |
| A directory from `restore`, put back after its cluster had run | Fixed later. A disk with a founding's plan was not judged, and an anchor did not say whose founding it saw. |

A second reading found no way for that fix to condemn a current disk, and left one doubt: a suspended member that no loop has published yet would not be waited for.

No current disk was called old: after kills during starts, a wiped and re-made cluster, exact copies, a change of loops, a restore beside the originals, or a way back to 0.1.0 and forward again.

## Disks that stand in for others

The last three rows had one cause: the disk and the anchor shared no start. So an anchor now also names its node's address. A disk that the anchors of its address do not know **stands in** for theirs, and once it has caught up their starts are old, by the same rule as the first row's.
No order among anchors is needed, which I had thought: the new anchor lists the others' starts when it is made.

- An empty disk has no cluster yet, and may join another than the one that last used its address. So it takes only the names of those starts, leaves their anchors alone, and stores its cluster when it learns it. `butNotIfTheEmptyOnesNeverCaughtUpOrWereOfAnotherCluster` holds that.
- A disk with a plan is the earliest that its cluster can have. So it is old if this address has an anchor of that cluster which got past its founding. The founding is carried out again, and its logs are marked before the plan is erased.
- While a node is still on 0.1.0, or comes forward on the old disk itself, its machine knows nothing of the time between. That is the same as after a reboot.
- A node that changes its address is a stranger to these rules, which [does no harm](bugs/stuck-group-shields-former-disk.md).

These were tested in virtual time only, and the founding's disk is a salvage's, which goes through the same code as a restore's.

## Piling up

Nothing tells a wiped cluster from one whose volume is being swapped, which is the very case that anchors are for. So none is removed because its data directory has gone, or for its age.
Each start replaces its own, and removes all but the 256 that were most lately seen in use, which is 1 MiB for each user. A running node's are locked, and are neither read nor removed.

Nodes inside a program's JVM keep none, since its tests may start again and again on copies of one directory.

## Cost

One store of eight bytes to a mapped page for each batch, beside two syncs. A start reads the idle anchors, at most about a megabyte.

## Tests

`AnchorTest` has each row above, `AnchorFilesTest` the directory, and `RestoreTest` real processes. In the simulator half of the seeds keep anchors, and a crash that cuts the power erases them. The other half run as before, so unseen old disks are still tested.
Torture has `reboot` and `old-disks-all`, and the outside check reboots a machine whenever it changes its disk. The planted bugs are `anchor-ignored` for both, `anchor-leads-disk`, `anchor-condemns-latest-disk` and the scripted `old-disk-passes-after-a-crash`, `swapped-out-disk-stays-current` and `anchor-of-another-cluster`.
