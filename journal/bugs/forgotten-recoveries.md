# forgotten-recoveries: three full restarts hid that a cluster had gone back to snapshots

**Status.** Fixed.

**Found by** review, as a gap of [whole-cluster-snapshot](whole-cluster-snapshot.md).

**How it showed.** After the snapshots and three more full restarts, a disk with the undone writes came back, and was overwritten as if it had only fallen behind. A program that had seen them
was answered from the past.

**Cause.** A lineage had only the last three recoveries.

**Fix.** It has the last hundred, and until it first forgets one it begins with a mark that says so. A witness (F6) still passes on only three, which is enough for the group to
compare with its own. What lies further back [is still missed](whole-cluster-snapshot.md#5-a-hundred-more-full-restarts).

**Tests.** `LineageTest`, and `ProgramAsWitnessTest.laterPowerCutsDoNotHideWhatWasUndone`. [The run on real processes](../../results/running-program-snapshot.md#after-more-power-cuts).

**Cost.** 12 bytes in each configuration and fork for each full restart, up to 1,200. The format is the same: an older build reads a longer lineage rightly, and what it has
forgotten stays forgotten.
