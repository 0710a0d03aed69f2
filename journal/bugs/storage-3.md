# storage-3: a leader whose disk hung stopped its shard

**Status.** Fixed.

**Found by** review.

**How it showed.** Its writes neither failed nor ended. The shard took 16 MB more and then nothing, while `/health` gave 200. The node was never replaced.

**Cause.** Only an operation that had failed counted as trouble.

**Fix.** S11. `StallWatch` times each queue. The limits are 5 s for a write of the log or a read, 10 s for all that waits for the log, and 20 s for other work, such as
the last sync of a large checkpoint. A busy machine's syncs take a second or two. Past a limit the disk is in trouble, just as if it were failing: the node hands
over, says why, and is replaced after `grace`. That lasts until the queue is quick or idle again. A pause of the process is not held against the disk.

**Tests.** In `StuckDisksTest`: a leader whose disk hangs or is very slow, each queue of a follower, and replacement. All fail without the fix. Syncs of up to 2 s,
and a pause, must be no trouble. `TightDisksTest` hangs queues at random. On real processes the shard went on, and `status --check` named the node.

**Cost.** Writes could wait for about 5 s before the leader handed over, until [tester-nodes-2](tester-nodes-2.md) was fixed. `andNoWriteWaitsForThatLongerThanForAnElection` now holds them to one. A node whose log is 10 s behind for all of `grace` is replaced. Each read, and each write outside
the log, makes one more small object. Speed was not measured.
