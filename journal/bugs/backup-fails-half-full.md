# backup-fails-half-full: no backup could be made of a cluster that was half full

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** On a healthy cluster with the disks that the manual advises, 47% full, every attempt failed with "could not write a checkpoint".

**Cause.** Once the state is an eighth of the disk, a loop's members write checkpoints in turn. A cut can't wait, and all cuts come at once, so a loop that was the source of two shards always failed the second.

**Fix.** A cut no longer asks for the turn. It begins if it fits beside what is under way, which the disk's budget already knows.

**Test.** `BackupSourcesTest.aNodeThatIsHalfFullIsTheSourceOfTwoShards`.

**Cost.** The log has less room while several cuts are written, so writes on a nearly full disk may wait for them. That was not measured.
