# missing-head-record: `restore --allow-killed` took a log that was cut short, if its records were gone too

**Status.** Fixed.

**Found by** a tester, as what was left of [tester-tools-4](tester-tools-4.md).

**How it showed.** A directory had lost the end of its log, `record-end-*` and `record-head.*`. The backup was taken as sound. With two such directories, or one and
`--without`, it lacks confirmed writes.

**Cause.** The head record says that there should be an end record, which an earlier release did not keep. With neither, the log passed for one of that release.
If only one of the two was gone, the directory was refused already.

**Fix.** Every release that can be read writes the head record just after a disk's first batch. So a directory that has a group's log and no such record is refused as damaged.
A node that is started on such a directory still can't tell. There it is an old disk, of which one at a time is allowed for.

**Tests.** `BackupTest.soIsOneThatHasLostTheRecordsOfItsEndAsWell`, whose third case fails without the fix.

**Cost.** The directory of a node that was killed within moments of its very first start may have to be left out, with `--without`.
