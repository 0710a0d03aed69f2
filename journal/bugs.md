
## Slow disks unseated every leader

With syncs of 700 ms on all members, no write was ever acknowledged. Found by a scripted test
(`ReplicationTest.slowDisksStillElectAndLevelUp`). A leader heard only acknowledgements, which wait for the disk, and
stepped down after 600 ms without a majority. It now probes a silent follower, which answers from memory.

## A level-up waited for ever for a member that did not know it was needed

After a move and a power cut, the group stayed without a leader although every node was up. Found by
`RandomFaultsTest` (seeds 14438 and 19089). The latest roster named a learner whose own log was empty or old, so that it
surveyed only other nodes, never saw why it should retire, and was never frozen. A member now surveys whoever surveys it.

## MicroRaft read an entry that it had dropped

A leader stopped with a `NullPointerException`. Found by `RandomFaultsTest` (seeds 10907 and 14341). After a restart,
MicroRaft's first trim can move the head of its log backwards, over slots that are empty; it then built an append for a
newly added member from one of them. We never send its appends, so it is now kept from building any.
