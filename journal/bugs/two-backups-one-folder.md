# two-backups-one-folder: a second backup deleted the files of one that had been reported as made

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Two commands were started together with one `--to`. One succeeded. The other began again, deleted the shards' files, and was interrupted.

**Cause.** Each saw that the folder was empty, and claimed nothing.

**Fix.** `StagedDirectory.claim` makes a directory inside it, which only one command can, and then looks again, since another command may have come and gone. `restore` had that second race too, and now uses the same code.

**Test.** `BackupFilesTest`.

**Cost.** A backup that is killed leaves `unfinished-backup` in its folder, even if it had copied nothing. The folder must be emptied before it is used again.
