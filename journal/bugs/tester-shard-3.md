# tester-shard-3: a leader whose checkpoint was far behind held up every write of its shard

**Status.** Fixed.

**Found by** a tester. The fix of [security-2](security-2.md) caused it.

**How it showed.** Programs were changing large objects during a checkpoint, and the leader's disk alone dropped to 10 MB/s. Small writes then waited for 1 to 2.8 s each,
until the checkpoint ended.

**Cause.** Applying waits for a checkpoint that is far behind (M4), on a leader too. Nothing made it step down, and a hand-over would have waited for applying as well.

**Fix.** A member that has been held up so for longer than a heartbeat is unwilling to lead, until that checkpoint ends. Its hand-over does not wait for applying.

**Tests.** `CheckpointBacklogTest.aLeaderThatWaitsForItsCheckpointHandsOver` fails without the fix. On real processes the longest wait was then 104 ms.

**Cost.** At most one more hand-over for each checkpoint, and one back, under a load that changes large objects faster than a disk takes them.
