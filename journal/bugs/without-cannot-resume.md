# without-cannot-resume: a conversion that left a directory out could not be repeated or undone

**Status.** Fixed.

**Found by** an independent check, on real processes.

**How it showed.** `convert --dir --without` was killed during the renames. Run again, it told the operator to move away the very files that it was converting. `undo` then skipped the directory that was left out.

**Cause.** That directory has no record after its switch. So the search for data directories went into it, and took its `format-7` for a node's directory.

**Fix.** The search stops at a directory that has a node's lock and files that were put aside. `convert` counts it as done, `undo` takes it back, and a restore passes over it.

**Tests.** `ConversionStepsTest.withADamagedDirectoryItCanBeRepeatedOrUndoneToo`, after each change.

**Cost.** None.
