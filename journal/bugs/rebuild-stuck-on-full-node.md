# rebuild-stuck-on-full-node: a replica is never rebuilt if the chosen node's disk is full, though another has room

**Status.** Open.

**Found by** an independent check.

**How it showed.** A shard of 60 MB lost a member, while both spare nodes had 50 MB of disk free. The coordinator picked one, and the other's disk was then freed. After 15 more grace periods the shard still had two copies.

**Cause.** `PlacementModel` judges room by memory alone, and `PlacementPlanner.repair` replaces only members that are dead or draining. A refused copy reaches `/health`, but never the planner. Drains and balancing choose their targets in the same way.

**Fix.** None yet. Count the disk room that a node reports, and move a learner elsewhere once it has refused its copy for a grace period.

**Tests.** `ShortOfRoomTest.orOnceAnotherHas`, which is expected to fail. The one before it frees the chosen node's disk, and passes. The leader's log must have been trimmed: a learner that is sent entries fills its disk, counts as dead, and is replaced.

**Cost.** None.
