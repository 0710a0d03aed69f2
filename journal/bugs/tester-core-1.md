# tester-core-1: one lost disk and a restart together stop a group until an operator speaks

**Status.** Open, and kept on purpose. It is the price of [consensus-1](consensus-1.md), and a trade-off: while a write is confirmed by two disks, no rule can avoid it without a wrong answer when two disks go bad at once. That was checked independently.

**Found by** a tester.

**How it showed.** Three nodes were killed, one was emptied, and all were started. Every group waited, where promise 8 said that none needs an operator. The manual said that its step
loses nothing, while the command warned of undone writes. Each use also took one of a shard's 15 forced recoveries.

**Cause.** A full-restart recovery assumes one old disk beside the lost one.

**Fix.** Only of the last two. With every listed node up, `recover --force` now says that it loses nothing, and on what terms. It passes the operator's word to the
member that has lost its copy, and the group goes on in the same epoch (`OperatorsWord`). The coordinator could give that word for shards by itself, but a lost disk and
an old one at once would then undo writes with nobody asked.

**Why no rule will do.** A group has always been on A, B and C, and every node of the cluster answers. At some moment B is cut off.

| | then | the right outcome |
|---|---|---|
| 1 | A and C lose power at once, and C its disk | go on from the better log of A and B |
| 2 | A and C confirm more writes. Then C loses its disk, and A comes back on a snapshot of that moment | refuse: no log has those writes |

Every disk and every process that is left is the same in both. The second is two faults at once, past which a group may stop, but must not answer from a log that lacks confirmed writes.
So it must wait in the first too. Each of these rules was tried against the pair:

| rule | verdict |
|---|---|
| go on once every node that was ever admitted has answered | All have, in both. Nor can a directory of three know that list ([consensus-1](consensus-1.md)). |
| the directory vouches for the group's members | They are the same in both. It would rule out former members, and make the second history a silent loss. |
| a member that has never restarted vouches | B is one, in both. A lease only says when the others could not yet have gone on, and a restart outlasts it. |
| nodes note each other's starts or progress | That shows a disk which is old enough, but not a snapshot from after the latest note. It narrows the silent loss, and does not close it. |
| commit without a member only once a third party has noted that it lags | Sound for shards, since A and B then both have every write unless the note exists. But each write would wait for the slowest of three disks, and each pause for the directory. A directory of three has no third party. |
| a member leaves a [pledge](../pledges.md) on its disk | A power cut leaves none, and in both histories nobody has stopped. |
| five voters | Sound, and so a directory of five goes on by itself. For shards it is two more copies of every object. |

**Tests.** `ForgetfulWitnessTest.anOldDiskAndALostOneDoNotGoOnThoughEveryNodeAnswers` is the second history. `ReplicationTest.afterAPowerCutWithOneEmptyDiskItGoesOnByItself` and `BootstrapTest.andNeedNoOperatorForTheLostDisk` (29 of its 150 seeds) are the known bug.
`RefilledDiskTest.aPowerCutThatTakesOneDiskAndTearsAnothersLastWriteNeedsNoSalvage` is its worse form, and is expected to fail too. A torn write looks like a confirmed one that was damaged, so `recover` refuses, and it takes [a salvage](../salvage.md).
`RefilledDiskTest` and `ReplicationTest` show the word. **For as long as this is open, four checks are less strict than they were:** the other form of that `BootstrapTest`,
`RandomFaultsTest`, the simulator and torture give the operator's word to a group that asks for it after the run has spoilt one of its disks. Their checks of data are unchanged.

**Cost.** One new message. If the operator is wrong, and a disk was old, that is as two old disks are: the same epoch goes on from an earlier log.
