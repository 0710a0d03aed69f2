# backup-beside-cut-link: no backup could be made while a follower was cut off from its leader

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** All eight attempts failed with "does not keep up", though the leader and the other follower were current.

**Cause.** Every attempt chose the same follower.

**Fix.** That of [backup-beside-bad-disk](backup-beside-bad-disk.md): the next attempt takes another member.

**Test.** `BackupSourcesTest.oneDiskFails` failed with the same message.

**Cost.** The first attempt still waits for ten seconds.
