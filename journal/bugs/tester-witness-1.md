# tester-witness-1: after snapshots, a forced recovery let a running program be answered from the past

**Status.** Fixed.

**Found by** a tester, who tried to break the fix of [running-program-snapshot](running-program-snapshot.md).

**How it showed.** A program wrote 1. Two nodes came back on snapshots from before that, and `recover --gone` forced the groups on without the third. The program read 0 through the same handle.

**Cause.** A log passed every milestone of an older epoch, as if an operator had accepted its loss. But a recovery that claims to lose nothing has no such leave, and evicts nobody.

**Fix.** A milestone is judged whatever its epoch: by the lineage, and by the place from which that epoch was forced on, which a log never forgets (`LogPosition.lacks`).
A recovery that does lose nothing has every committed place, so it expires nobody. The one exception is a directory that was forced on with a loss, which still expires only those that joined in what was lost, or [are of another past](excused-past.md).

**Tests.** `ProgramAsWitnessTest.aForcedRecoveryFromSnapshotsDoesNotHideWhatWasUndone`, `norDoesOneOfTheDirectory` and `aForcedRecoveryThatLosesNothingExpiresNobody`, and `OlderEpochPlaceTest`.
[The runs on real processes](../../results/running-program-snapshot.md#with-a-forced-recovery).

**Cost.** None.
