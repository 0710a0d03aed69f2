# salvage-rerun-ignores-without: a salvage that lost a node as the rest switched waited for ever

**Status.** Fixed in 0.3.0.

**Found by** an independent check of salvages on real processes at `6d3f2db9`.

**How it showed.** Run again with that node in `--without`, as the manual and the command both say, it printed that it was waiting for a coordinator.

**Cause.** A cluster that had the new name counted as salvaged, and its founding needs every node of the plan.

**Fix.** If it is still being founded, and `--without` names one of its nodes, it is salvaged again under the same name. No program has joined it. That name is not listed among the former ones, or every empty node would take itself for a latecomer.

**Test.** `SalvageTest.aNodeThatFailsAsTheRestSwitchCanBeLeftOutByTheSameCommand`.

**Cost.** None.
