# kept-voter-no-coordinator: beside a leaving voter, a leader with no coordinator never dropped a dead one

**Status.** Fixed.

**Found by** an independent check of the fix of [restart-as-a-move-ends](restart-as-a-move-ends.md). No release has it.

**How it showed.** A zone died during a move, and there was no coordinator. Past the grace period the shard still had four voters, so one crash left it waiting for the zone. Nothing was lost.

**Cause.** The leaving voter stayed until the silent one was dropped, and a leader drops a silent voter by itself only in a group of three. Each waited for the other.

**Fix.** The leaving voter goes once the silent one has been outwaited. That order gives no zone a majority.

**Test.** `LeavingVoterTest.withNoCoordinatorItGoesOnceTheSilentVoterIsOutwaitedAndSoDoesThatOne`, which failed without the fix.

**Cost.** None.
