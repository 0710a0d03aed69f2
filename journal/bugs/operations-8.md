# operations-8: a backup that was unpacked over live directories restored nothing

**Status.** Fixed.

**Found by** review.

**How it showed.** The files that had been made since the backup stayed, and the log was replayed from the newest of them. `status` said that all was well.

**Cause.** Nothing tied a directory's files together.

**Fix.** A node that stops, and `restore`, leave a list of the directory's files. A node refuses to start on a copy that has others, and `restore` refuses such a
backup. It writes only into an empty directory.

**Tests.** `RestoreTest`.
On real nodes, the script that found it showed the bug on the old build, and passed on the new, once each. There the nodes refuse, and the script empties them and copies again.

**Cost.** One small file at each clean stop.
