# rebuild-stuck-on-full-node: a replica is never rebuilt if the chosen node's disk is full, though another has room

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A shard of 60 MB lost a member, while both spare nodes had 50 MB of disk free. The coordinator picked one, and the other's disk was then freed. After 15 more grace periods the shard still had two copies.

**Cause.** `PlacementModel` judges room by memory alone, and `PlacementPlanner.repair` replaces only members that are dead or draining. A refused copy reaches `/health`, but never the planner. Drains and balancing choose their targets in the same way.

**Fix.** The planner's test of room now counts the disk that each node reports. A member that has refused its copy for a grace period goes to a node that has room, and more of it, so it can't go to and fro.

That test is stricter than a node's own, since it allows two fifths of the disk whatever the shards' sizes. To insist on it would have stopped repairs that used to work, or put two members on one host. So if no node that is as far from the other members passes it, a repair or a drain tries one anyway. That was too narrow: see [third-host-not-used](third-host-not-used.md).

**Tests.** `ShortOfRoomTest.orOnceAnotherHas` and `aNodeWhoseDiskHasRoomIsChosenFirst`.

**Cost.** Members are no longer balanced on to a node whose disk is nearly full.
