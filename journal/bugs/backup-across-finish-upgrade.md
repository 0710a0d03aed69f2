# backup-across-finish-upgrade: a backup said protocol 9, and held shards of protocol 10

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** `finish-upgrade` came between a backup's first request and its cut. The restored cluster said that its nodes could go back, but one that did exited as it loaded a shard.

**Cause.** The manifest has the map from before the cut, and the check after the cut compared only its shards.

**Fix.** It compares the protocol too, and the backup begins again.

**Test.** `BackupSourcesTest.anUpgradeThatIsFinishedBeforeTheCutIsInTheManifest`.

**Cost.** None.
