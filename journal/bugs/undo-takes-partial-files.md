# undo-takes-partial-files: `convert undo` took partly deleted old files for whole ones

**Status.** Fixed.

**Found by** reading.

**How it showed.** Only in a test. One old file of a directory with no seal was deleted after its conversion, and `undo` put the rest back.

**Cause.** Only a seal said which files there should be. Formats 2 and 3 have none, nor has a node that was killed.

**Fix.** The switch writes `inventory` beside the old files, with their names and sizes, and `undo` compares them with it. A directory that an earlier build has converted has none, and is judged as before. Nothing records what it had. Its new files are kept by `undo` in any case.

**Test.** `ConversionStepsTest.oldFilesThatWerePartlyDeletedAreNoticedWithoutASeal`, which failed without the fix.

**Cost.** One small file. It has since [moved](undo-after-interrupted-rm.md).
