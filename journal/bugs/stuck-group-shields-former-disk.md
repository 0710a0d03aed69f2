# stuck-group-shields-former-disk: while one group was stuck, a swapped-out disk passed for current in all the others

**Status.** Fixed in 0.3.0.

**Found by** reading, when [anchors](../anchors.md) were built.

**How it showed.** In virtual time, two of five nodes were started on snapshots. The shards that both had were stuck, and their other groups caught up and went on. The former disks were put back, as the manual says to do for
the stuck ones, and counted as current in every group, though they lacked what those others had since confirmed with them.

**Cause.** An anchor condemned the earlier starts only once the whole node had caught up.

**Fix.** `CaughtUpGroups` is one more page, kept only while a node is catching up. It notes under which start each group caught up. A disk whose history lacks that start is marked as old in that group alone.
It has room for 512 groups, and any more are covered as before, once all have caught up. Release 0.2.0 ignores the page.

**What was rejected.** To condemn the former disk once any group has caught up is one line, but the stuck groups would then need a salvage. A set of groups for each earlier start would not fit a page.

**The other doubt was no bug.** A node that changes its address was thought to escape the rules for disks that stand in for others. But a disk runs only at the address that it was made for (`aDiskRunsOnlyAtItsOwnAddressSoNoneEscapesItsAnchorsByMoving`),
and an empty one at a new address is a new node, which confirms nothing in the old one's name.

**Test.** `AnchorTest.whileSomeGroupsAreStuckTheFormerDiskIsOldOnlyInTheOthers`, and the planted `stuck-group-shields-former-disk`. It was not run on real processes.

**Cost.** 4 KiB of memory for a node that has gone back.
