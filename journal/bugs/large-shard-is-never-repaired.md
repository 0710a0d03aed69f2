# large-shard-is-never-repaired: a shard kept two copies because no one node had room for it

**Status.** Fixed.

**Found by** an independent check of 0.2.0, on real processes.

**How it showed.** Nine nodes of 256 MiB were each 57% full, and one shard held 139 MiB. One of its nodes was killed. After 90 s nothing had moved, though the others had 655 MiB free, and `status` asked for a node. A drain never ended.

**Cause.** A repair gave up if no node had room as things stood, and the balancers saw even nodes.

**Fix.** `RoomMaker` looks at the four nodes that are nearest to having room, and moves smaller members off the first that can be given enough. It moves none unless all that must go have somewhere to go, as far apart as before and with [slack](repair-fills-one-node.md).
The balancers rest meanwhile, or they would fill the room again. `status` and `recover --gone` ask for a node only if this finds nothing.

The planner still remembers nothing. A node counts as rid of the members that are leaving it, so the next plan chooses the same one. Only smaller members move, so two shards can't take each other's room in turn.
No room is made in other zones while a whole zone is down. Nor is it for a move that only spreads or evens out members.

**Tests.** `RoomForRepairsTest.smallerMembersMakeRoomForALargeOne`, at 9, 90 and 399 nodes, fails without the fix. `nothingMovesIfThatWouldNotMakeEnough` has the other side.

**Cost.** Such a repair first copies the smaller members.
