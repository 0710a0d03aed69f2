# tester-manual-1: a shard whose three nodes were put back from a backup served the past

**Status.** Fixed.

**Found by** a tester.

**How it showed.** Three of six nodes were started on their directories from a backup, while the directory ran on. Their shards answered with old values,
live objects were freed on every shard, and status said that all was well.

**Cause.** A node forgot that its disk was a copy once it had heard from the directory (F5). So each passed for the one old disk, and a full-restart
recovery took the best of three known copies for the latest log.

**Fix.** Such a node marks each of its logs as an old copy, durably, until a leader has caught that log up. A recovery counts those among the lost (R4), so a group
in which they are a majority waits for an operator to accept the loss. One alone still goes on by itself, even after a power cut. See [restoring.md](../restoring.md),
which also says which copies a node can't tell from the original.

**Tests.** `BackupTest.aShardWhoseMembersAreAllCopiesWaitsForAnOperatorEvenAfterARestart`. On real nodes, the script that found it now gets no wrong answer: those
shards refuse, and status asks for an operator.

**Cost.** Availability: a shard with two members on known copies waits for an operator, even if the third has every write, since nobody can tell that. That includes two nodes whose
data was only moved, at once, with `stopped` left in it. No format changes its shape: -1 in place of the incarnation that refills a log is the mark, on disk and in a recovery's report.
