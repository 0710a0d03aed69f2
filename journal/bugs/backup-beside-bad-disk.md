# backup-beside-bad-disk: a backup never ended while one node's disk failed or hung

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Every shard took writes on the other two nodes, but `backup` printed nothing until it was killed.

**Cause.** The command asked the same follower at every attempt, and polled it without limit while that tried its disk again.

**Fix.** A node whose disk is in trouble refuses to be read, and says why. The next attempt prefers the members that have failed least often, the leader included. A limit on the time for writing was considered, but a large shard's checkpoint has no bound on it.

**Tests.** `BackupSourcesTest.oneDiskFails` and `oneDiskHangs`.

**Cost.** One wasted attempt for each such node.
