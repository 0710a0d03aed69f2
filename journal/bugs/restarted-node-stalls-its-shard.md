# restarted-node-stalls-its-shard: a restarted node was handed a shard that it could not serve

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, on real processes.

**How it showed.** Beside one writer of a short field of a 1 MB object, a graceful restart left the shard serving nobody for 10 to 15 s.

**Cause.** A member counted as ready with 2 MiB of log to apply, however long that took. Nothing took the lead back, and checkpoints went by bytes and entries alone.

**Fix.** R14: readiness is judged by time, and a leader that has yet to serve gives way to a member that can. A checkpoint is due once the log would take long to replay, and such a log is not kept for members that are away. In the same case no call now fails, and the longest took 65 ms.

**Tests.** `ReadinessTest` in `raft`, and `ReturningNodeTest.noCallWaitsForItsReplay`. Five planted bugs undo a rule each. Two older tests relied on the bug to set their scenes, and now set them otherwise: `HandOverTest.aLeaderThatHasYetToApplyItsLogHandsOverWithoutDoingSo` and `RestoreLimitTest.aMemberThatOutgrowsTheLimitWithItsLastEntryIsUnloaded`.

**Cost.** If no voter is ready when a leader dies, the election may begin up to one timeout later.
