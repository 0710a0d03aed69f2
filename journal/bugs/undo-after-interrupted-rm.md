# undo-after-interrupted-rm: `convert undo` took partly deleted old files for whole ones once their inventory was gone

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** After a conversion of format 3, one node's old checkpoints and its `inventory` were deleted, as an interrupted `rm format-3/*` would do. `undo` put the rest back, and said that the directory "is as it was before".

**Cause.** It was a gap in the fix of [undo-takes-partial-files](undo-takes-partial-files.md). The inventory lay among the files that it listed, and a missing one was taken for the sign of an earlier build's conversion, which wrote none.

**Fix.** The inventory is now beside `format-N/`, under a name that neither `rm format-3/*` nor `rm -r format-*` takes. To refuse whenever it is missing would also have refused whole directories that the last release has converted.
Nothing records what those had, if they have no seal. They still go back, but `undo` no longer says that they are as they were. Nor does it say so of a directory that `--without` has taken back with files missing.

**Tests.** `NodeDirectoryTest.norAreTheyOnceAllButTheLastHaveBeenDeleted` and `thoseThatAnEarlierBuildHasPutAsideCanGoBackButAreNotVouchedFor`.

**Cost.** A small file stays once the old ones are deleted.
