# wait-for-shard-earns-rest: after a cycle had waited out an outage, an idle heap kept its garbage for minutes

**Status.** Fixed.

**Found by** seed 21000762, at `2ded6fbb`.

**How it showed.** A sweep waited 10 s for a silent shard (Q8). The last program then closed, and no cycle began in the next 90 s.

**Cause.** With no allocation to hurry it, the collector rests for five times a cycle's work, and for up to four times that on an idle heap. Waits for reports and for a stalled mark were left out of the work, but a wait for a shard's answer was not.
The first guess was that the simulator should excuse the rest, as it does elsewhere. The seed still failed with that, so the check is unchanged.

**Fix.** The time that a round of questions takes beyond one resend counts as a wait.

**Test.** `GcCoordinatorTest.aWaitForASilentShardEarnsNoRest`.

**Cost.** Not measured. Cycles that have no late answer are paced as before.
