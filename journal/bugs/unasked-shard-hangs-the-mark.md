# unasked-shard-hangs-the-mark: a cycle never ended, and no garbage was collected

**Status.** Fixed.

**Found by** the simulator, at seed 118 of the collections, and traced by an independent check.

**How it showed.** A cycle stayed in its mark for 44 s on a healthy cluster, until the run failed with "garbage stays". No release had this bug.

**Cause.** Since `517bf6f0`, after a slow wave the coordinator asks only the shards that were active, until they are passive (G18). A passive shard then gave the cycle up (G7), and ignored marks. The others waited for it to acknowledge theirs, and nobody asked it again.

**Fix.** It asks every shard again once 20 resends' time has gone by since the last full wave, which is 4 s by default.

**Tests.** `GcCoordinatorTest.aShardThatGivesUpIsNoticedWhileOnlyTheActiveOnesAreAsked`.

**Cost.** A shard that stays active for longer than that brings on a full wave, which may have to wait for another silent shard. That was not measured.
