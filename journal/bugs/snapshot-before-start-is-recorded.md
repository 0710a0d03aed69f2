# snapshot-before-start-is-recorded: a snapshot from a start's first moments can pass for current

**Status.** Open, if the node has restarted since. Otherwise fixed in 0.3.0.

**Found by** the simulator, at `f1c6fc3c` with shared domains in every seed: seed 31000252.

**How it shows.** Nodes started while their disks failed, and snapshots were taken within a second. Started on those, with no reboot, three of five did not notice, and the directory went on without its last entry.

**Cause.** An anchor finds a disk by the latest start in its record of starts. That record is a file of its own, and a write of it that fails is tried again 500 ms later, while the log goes on. A snapshot from
between names the earlier start, and its log is past all that the anchor asks of that one. With a sound disk the gap is a few milliseconds. I first suspected that the marks of an old copy had been lost in a short start, but a
trace of each log's judgement showed that these logs had never been marked.

**Fix.** If the anchor's own start found the earlier one's log current, and the disk ends in a later segment than it did then, the disk is held to the reach of the anchor's start.

**What is left.** After one more start, the anchor no longer says which start followed which, or how it found the log. To hold every disk that is past its start's reach to the next start's was rejected, from reading: an anchor may lag its disk
by a batch, so the latest disks would sometimes be condemned when they are put back. The whole fix is to let no log move until its start is recorded. That changes every start, and has not been tried.

**Test.** `AnchorTest.aSnapshotFromBeforeItsStartWasRecordedIsOldToo`. `evenIfTheNodeHasRestartedSince` is expected to fail.

**Cost.** If a node ran unnoticed on a snapshot, after a reboot, its former disk can now count as old. That takes a former disk that ends in a later segment than the snapshot did, and a run that went further still.
