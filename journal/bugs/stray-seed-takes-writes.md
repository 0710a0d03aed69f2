# stray-seed-takes-writes: a program joined another cluster, which confirmed its writes

**Status.** Fixed. The fix below left [stray-seed-behind-a-name](stray-seed-behind-a-name.md), and has been replaced by [naming the cluster](../seeds.md).

**Found by** an independent check.

**How it showed.** A program's three seeds were paused for 4 s as it connected. A fourth address had become another cluster's, and answered alone.

**Cause.** Silent seeds were waited for only for a second, and then did not count.

**Fix.** An offer has its cluster's map. If most seeds are silent and are not in that map, the client goes on asking, and at its timeout says why it joined nothing. Commands choose in the same way. To join after a long wait was considered, since it would keep lists of retired seeds working. But a client can't tell those from a cluster that is down, so a longer outage would still have misplaced writes.

The first version also refused a program whose cluster had lost and forgotten two of its three seeds, which the simulator's seed 88 showed (`--only collections`). A map says how many nodes its cluster has forgotten, so that many silent seeds are now excused.

**Test.** `SeedsTest.withNoNameAClusterThatLacksAnySeedIsNotJoined`.

**Cost.** A program or a command is refused if more than half of its seeds are silent, and were never nodes of its cluster. The error names them.
