# consensus-2: a recovery did not count an empty learner that may have been promoted

**Status.** Fixed.

**Found by** review, and shown on real processes.

**How it showed.** A former member's log ended with two voters and a learner. The other two nodes were empty, and all three went on from that old log.

**Cause.** Empty nodes were counted among the voters of the configurations that were found. The group may have gone on in the next, which only they had.

**Fix.** `LostCopies` counts in every configuration that is one step from those: a learner promoted, or a voter removed. Two excuses for an empty disk
are gone too, since a former member can bring either with it: a map that still names founders, and a forced recovery that is not known to have been committed.

**Tests.** `ForgetfulWitnessTest`, and the planted bug `learner-not-counted`. The script exited with 1 on the old code. One of its latest members is empty too,
so they now wait for an operator ([consensus-1](consensus-1.md)). With that step added after all five nodes are up, it exited with 0 three times.

**Cost.** A forced recovery that a restart cuts short may have to be forced again.
