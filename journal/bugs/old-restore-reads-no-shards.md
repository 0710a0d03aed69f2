# old-restore-reads-no-shards: the last release "restored" a backup of protocol 10, with no shards

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** The `restore` of `c0f53b60` said "can be restored. It has 0 shards", and made directories with no data.

**Cause.** Protocol 10 adds to the map, in the middle of the manifest. The old reader took that for the count of shards.

**Fix.** From protocol 10 on, the manifest's title names the protocol, and a release refuses a title that it does not know. Backups of protocol 9 are unchanged. So is the title of a plan: use one only with the release that made it.

**Test.** `BackupFilesTest.onlyABackupOfProtocol9HasTheTitleThatItsReleaseAccepts`.

**Cost.** None.
