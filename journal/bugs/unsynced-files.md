# unsynced-files: a power cut could empty new credentials, or let a local cluster be founded again

**Status.** Fixed.

**Found by** review.

**How it showed.** `certs` made no sync at all, though its authority's key is forgotten and nothing that it writes can be made again. Nor did `cluster up`, for the cluster's name, its seeds,
or the removal of the file that allows a founding. No loss was seen: the calls were missing.

**Cause.** Each command wrote its own files, and only the node's code had a way to sync them.

**Fix.** `DurableFiles` syncs a file, renames it into place, and syncs each directory that has a new name. What `bench` and `torture` record can be measured again, and is not synced.

**Tests.** `DurableFilesTest`, `CertificatesTest` and `ClusterDirectoryTest`, which see the real syncs through the flight recorder.

**Cost.** About twenty syncs for each `certs`.
