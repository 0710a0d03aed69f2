# failed-directory-writeback-unseen: the kernel's own failure to write a new file's name went unseen

**Status.** Fixed.

**Found by** an independent check of the fix for [failed-directory-sync-believed](failed-directory-sync-believed.md).

**How it showed.** The log's next file was being filled ahead, with no syncs, when the kernel's writeback of the directory failed. A later sync succeeded, and a power cut took the file.

**Cause.** The name was synced only with the file's last write, long after it was made.

**Fix.** A new file's first write is always synced, with its name.

**Test.** `NewFileFailureTest.aNewNameIsSyncedBeforeTheKernelCanFailToWriteItUnseen`.

**Cost.** Two more syncs for each new file, off the log's thread. Files are mostly reused.
