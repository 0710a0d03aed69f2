# tester-core-1: one lost disk and a restart together stop a group until an operator speaks

**Status.** Open, and kept on purpose. It is the price of [consensus-1](consensus-1.md), which shows that no rule among the members can avoid it.

**Found by** a tester.

**How it showed.** Three nodes were killed, one was emptied, and all were started. Every group waited, where promise 8 said that none needs an operator. The manual said that its step
loses nothing, while the command warned of undone writes. Each use also took one of a shard's 15 forced recoveries.

**Cause.** A full-restart recovery assumes one old disk beside the lost one.

**Fix.** Only of the last two. With every listed node up, `recover --force` now says that it loses nothing, and on what terms. It passes the operator's word to the
member that has lost its copy, and the group goes on in the same epoch (`OperatorsWord`). The coordinator could give that word for shards by itself, but a lost disk and
an old one at once would then undo writes with nobody asked.

**Tests.** `ReplicationTest.afterAPowerCutWithOneEmptyDiskItGoesOnByItself` and `BootstrapTest.andNeedNoOperatorForTheLostDisk` (29 of its 150 seeds) are the known bug.
`RefilledDiskTest` and `ReplicationTest` show the word. **For as long as this is open, four checks are less strict than they were:** the other form of that `BootstrapTest`,
`RandomFaultsTest`, the simulator and torture give the operator's word to a group that asks for it after the run has spoilt one of its disks. Their checks of data are unchanged.

**Cost.** One new message. If the operator is wrong, and a disk was old, that is as two old disks are: the same epoch goes on from an earlier log.
