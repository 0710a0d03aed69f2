# no-room-in-an-outage: a shard with a leader refused every new object while other shards were down

**Status.** Fixed.

**Found by** a tester, who twice saw a forced roots' shard refuse with `HeapFullException` and a limit of under 100 bytes. It needs no forced recovery.

**How it showed.** Nine nodes. Two of one three are down, and one of another. After the grace period the second three's shards get a member on the survivor of the first.
Their limits then fall to their sizes, and stay there until the first three's shards have leaders again. A forced recovery that picks such a node does the same.

**Cause.** A shard whose leader is not heard keeps its limit, since it may be using it (M5). The limits of a node's shards add up to all its memory. So where all of those are
down, nothing was left for a newcomer.

**Fix.** If a node's limits add up to more than its memory, those of its shards that are known to have no leader are shared out with the rest. That is known if some member is heard,
and none that is heard follows anyone. A shard of which no member is heard keeps its limit, as before. One whose only heard member is cut off from its leader does not.

**Tests.** Both cases of `RoomInAnOutageTest` fail without the fix, with a limit of 0.

**Cost.** A shard that was down may come back with a lower limit. No leader has confirmed that, so if its new one has an old map, the node can be too full until it gets the new, as after any repair. With a stale survivor and a new coordinator, a tester saw limits fall below their shards' sizes, and a node given 139 MiB of its 128, for about 10 s.
