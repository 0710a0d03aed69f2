# snapshot-before-start-is-recorded: a snapshot from a start's first moments can pass for current

**Status.** Fixed in 0.3.0.

**Found by** the simulator, at `f1c6fc3c` with shared domains in every seed: seed 31000252.

**How it shows.** Nodes started while their disks failed, and snapshots were taken within a second. Started on those, with no reboot, three of five did not notice, and the directory went on without its last entry.

**Cause.** An anchor finds a disk by the latest start in its record of starts. That record is a file of its own, and a write of it that fails is tried again 500 ms later, while the log goes on. A snapshot from
between names the earlier start, and its log is past all that the anchor asks of that one. With a sound disk the gap is a few milliseconds. I first suspected that the marks of an old copy had been lost in a short start, but a
trace of each log's judgement showed that these logs had never been marked.

**Fix.** A node that keeps anchors writes no batch of a log until that log's record of starts is durable. Changes gather in memory meanwhile, as behind a slow disk. The logs are held while the node is being made, since its other
loops begin to write before the record is asked for.

**The first fix** stays, for what ran on release 0.2.0, which does not wait. If the anchor's own start found the earlier one's log current, and the disk ends in a later segment than it did then, the disk is held to the reach of the anchor's start.
After one more start the anchor no longer says which start followed which, so a snapshot from the first moments of a start *on 0.2.0* can still pass.
To hold every disk that is past its start's reach to the next start's was rejected, from reading: an anchor may lag its disk by a batch, so the latest disks would sometimes be condemned when they are put back.

**Tests.** `AnchorTest.aSnapshotFromBeforeItsStartWasRecordedIsOldToo` and `evenIfTheNodeHasRestartedSince`. The second used to forge its snapshots, by putting an earlier record beside a later log, which this release can no longer leave.
It now makes the record's writes fail, with one loop and with three, and also checks that the latest disks are good afterwards.

In half of the simulator's scenes of snapshots, they are now taken while the records' queue hangs, and the nodes restart once more. The planted bug `log-moves-before-its-start` lost a committed entry at seed 8 of `--only objects --faults old-disk`.

**Cost.** A start's first batch waits for two more synced writes, and for any removals that are ahead of them in the bulk queue. That was not timed. While the record can't be written, the node acknowledges nothing, which is what it already reported of itself.
The record may use the same room as the log, so a disk that is nearly full does not keep the log waiting.

The first fix has its own cost. If a node ran unnoticed on a snapshot, after a reboot, its former disk can count as old. That takes a former disk that ends in a later segment than the snapshot did, and a run that went further still.
