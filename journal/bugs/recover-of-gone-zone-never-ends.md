# recover-of-gone-zone-never-ends: a zone that was called gone was never replaced, in a cluster over two thirds full

**Status.** Fixed.

**Found by** an independent check, on real processes.

**How it showed.** A zone was lost, and the other nodes would have been 74% full. `recover --gone` said that each shard needed only to change its members, and then waited for an hour. Shards kept two copies, and `status` gave no cause.

**Cause.** A repair into another zone is taken for a stopgap, which may fill a node only to two thirds, since the zone may return. The planner held to that after the operator had said that it would not. And the reports asked whether a node had room for
an ordinary repair, which goes up to 90%.

**Fix.** The replacement of a node that is drained or called gone is no stopgap. The reports use the planner's own limit, so `status` asks for a node while a stopgap has no room.

The first attempt looked only at the map's mark of a drain. Its test passed, and the real case then asked for a node in vain, since `recover --gone` leaves no such mark.

**Test.** `RoomForRepairsTest.aZoneThatIsDownIsReplacedOnlyUpToTwoThirdsAndTheStatusSaysSoUntilItIsCalledGone`.

**Cost.** None.
