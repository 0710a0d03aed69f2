# failed-directory-writeback-unseen: the kernel's own failure to write a new file's name went unseen

**Status.** Fixed.

**Found by** an independent check of the fix for [failed-directory-sync-believed](failed-directory-sync-believed.md).

**How it showed.** It was only suspected. The directory's block was made unwritable for 42 s while the log's next file was being filled ahead, and the node logged no error. Nothing was lost in three runs, perhaps because a later file rewrote the block.

**Cause.** The name was synced only with the file's last write, long after it was made.

**Fix.** A new file's first write is always synced, with its name.

**Test.** `NewFileFailureTest.aNewNameIsSyncedBeforeTheKernelCanFailToWriteItUnseen`.

**Cost.** Two more syncs for each new file, off the log's thread. Files are mostly reused.
