# undo-after-interrupted-rm: `convert undo` takes partly deleted old files for whole ones once their inventory is gone

**Status.** Open.

**Found by** an independent check.

**How it showed.** After a conversion of format 3, one node's old checkpoints and its `inventory` were deleted, as an interrupted `rm format-3/*` would do. `undo` put the rest back, and said that the directory "is as it was before".

**Cause.** It is a gap in the fix of [undo-takes-partial-files](undo-takes-partial-files.md). `NodeDirectory.keepsOldFiles` takes a missing inventory for the sign of an earlier build's conversion, which wrote none. If the old files have no seal either, nothing says which there should be.

**Fix.** None was tried. To refuse whenever the inventory is missing would also refuse whole directories that an earlier build has converted. One idea is to keep the inventory, or a mark that there was one, outside the directory that the operator deletes.

**Tests.** `NodeDirectoryTest.deletingTheInventoryTooDoesNotMakeThemWhole` is expected to fail. `oldFilesWithNoSealAreWholeUntilOneIsDeleted` shows that the same loss is noticed while the inventory is there.

**Cost.** None.
