# tester-tools-6: a forced recovery replaced the disk with the real past, if the past that it went on from had a later term

**Status.** Fixed.

**Found by** a tester.

**How it showed.** A shard's three nodes were started on snapshots, elected a leader, and stopped with `TWO PASTS`. One got its latest disk back, before `recover --force` or
after it. Either way that disk's 200 confirmed writes were overwritten, and the command said that a member which was "gone" had had them.

**Cause.** A copy was compared with the `Fork` by Raft's order, which holds only within one past. A survivor that the order named was not compared at all.

**Fix.** A `Fork` has the lineage of its log, and a copy that contradicts it is kept. The request for a vote carries the forks, and a survivor compares before it votes
(`OvertakenCopy.mayVoteFor`). If it would lose writes it withholds its vote, and the next order does without it. A member that has no leader reports its committed position, and
`recover` refuses to choose between two pasts that are both up (`Survivors`).

A lineage has only [the last hundred recoveries](forgotten-recoveries.md). A copy that is older than all of them, and shorter than the log, is still taken for a member that had fallen behind.

**Tests.** `LeftOutCopiesTest.theLatestDiskOutlastsARecoveryFromSnapshots` and `aRecoveryThatWouldReplaceOneCanBeOrderedAgainWithoutIt`, and two in `TwoPastsTest`. One of those replaces a test
which expected the other past to be set aside without a word: it now expects that only once the copy is given up.

**Cost.** Format and protocol: up to 40 bytes more in a `Fork`, the forks in a `RECOVERY_VOTE`, and one byte for each member in a heartbeat, with a position while it has no leader.
Availability: such a shard waits for one more step by the operator, which may use up an epoch.
