# tester-tools-7: the balancer placed a shard on a node that kept a left-out copy of it, and one restart then left it with two copies

**Status.** Fixed.

**Found by** a tester.

**How it showed.** The node could not join, so the move never ended. The member that was to leave was restarted, and was not taken back.

**Cause.** The planner did not know of such copies, and a node that has just lost a shard is the emptiest.

**Fix.** A node that the map lists with a left-out copy has no room for that shard. A member that was placed there before that was known is replaced.

**Tests.** `LeftOutCopiesTest.noMemberIsPlacedBesideOne`.

**Cost.** None.
