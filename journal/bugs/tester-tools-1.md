# tester-tools-1: `restore` took a backup that was mixed from two stops

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** Three of nine directories were from the night before. The restored cluster had lost confirmed writes and freed live objects, and status said that all was well.

**Cause.** Only nodes that shared a group were compared, and placement makes trios that share none with any other node.

**Fix.** Each directory has what its node had witnessed of other groups ([snapshots-of-a-group](snapshots-of-a-group.md)). A backup is refused if any group's best log is behind that.
It can't show in a backup of an earlier release, or if the cluster ran for only a second or two between the stops.

**Tests.** `BackupTest.soAreThoseOfThreeNodesThatShareNoGroupWithAnyOther`.

**Cost.** None of its own.
