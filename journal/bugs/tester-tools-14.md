# tester-tools-14: status said that a recovery under disk version 4 had left out entries, which it could not know

**Status.** Fixed, by removal. A node now reads only its own version of the disk, so no copy from version 4 can return to a running cluster.

**Found by** a tester, on real processes.

**How it showed.** A shard was forced on under disk version 4, with no loss. After the upgrade the missing disk returned. Status said that the
recovery had left out its entries, which was false, and no cycle ran until they were given up.

**Cause.** Version 4 did not record the end of the log that a recovery went on from. Its absence was read as "it went on from an earlier epoch".

**The first fix.** Status says that it can't tell, and the manual says how an operator can. The copy is still kept: one that the recovery did leave out looks
the same once the leader has trimmed its log, and to delete that loses confirmed writes.

Version 4 did leave a sentence for the operator, with the entry and term that its latest recovery went on from. It does not say of which epoch or past, and the next recovery replaces it.
To delete a copy on a guess at those could lose confirmed writes, while to wait loses nothing. So it is not used. An independent reading found that it could be, for a shard that was forced only once. That was not built.

**The second.** Versions 4 to 6 were never released, and the code that read them is gone. `driftwood convert` founds a cluster whose logs begin afresh, and a directory of any earlier version is refused.

**Tests.** `GoldenDiskTest.everyEarlierVersionIsRefusedAndLeftAlone`. The two tests in `LeftOutTest` that gave a member a configuration of version 4 went with that code.

**Cost.** None.
