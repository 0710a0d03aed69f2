# excused-past: a loss in the directory excused a program of a past that snapshots had undone

**Status.** Fixed.

**Found by** review, as a gap of [whole-cluster-snapshot](whole-cluster-snapshot.md).

**How it showed.** In the simulator, the cluster went back, gave a running program's id to a new one, and then had its directory forced on with a loss. The old program was not expired.

**Cause.** The directory excused every place beyond the end of the log that it went on from, whichever past that place was of.

**Fix.** It excuses a place only if that log ended in the same past (`LogPosition.wasOnTheWayTo`). To give an id out again the directory must have recovered from the snapshots, which
begins another. If it is forced on straight from the snapshots, it expires those that joined in what was lost, as it always did.

**Tests.** `ProgramAsWitnessTest.norDoesALossInTheDirectory`.

**Cost.** If a directory is forced on from a log that lacks a whole recovery, the programs that saw that recovery expire, and join again.
