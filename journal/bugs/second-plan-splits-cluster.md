# second-plan-splits-cluster: apply succeeded on a directory that had another plan

**Status.** Fixed.

**Found by** an independent check, on real processes.

**How it showed.** One node applied a plan. A second plan was then applied on all three, with no error. The nodes were of two clusters, and neither opened.

**Cause.** `apply` looked only at the directory's format.

**Fix.** `apply` ends by comparing the directory's cluster with the plan's, also when it has only finished an interrupted switch. If they differ it fails, and names `convert undo`.
To derive the plan's id and secret from the surveys was not built, since the surveys would then be secret too.

**Tests.** `ConversionStepsTest.applySucceedsOnlyIfTheDirectoryHasThatPlan`, after each change that the first `apply` makes.

**Cost.** None.
