# stray-seed-behind-a-name: a stray seed can still win if the seeds are not the nodes' own addresses

**Status.** Open.

**Found by** working out what the fix of [stray-seed-takes-writes](stray-seed-takes-writes.md) misses.

**How it shows.** A program's seeds are names or proxies that the nodes do not advertise. One leads to another cluster, without credentials or with the same, and the rest are silent for a second. The program joins that cluster. The same holds if just half of the seeds are stray, or if the other cluster has forgotten enough nodes for the silent seeds to have been its own. An independent check also showed it when the program's own seeds refuse its token, and the stray one takes it: a seed that refuses does not count as silent, since it may be a stray itself.

**Cause.** The map then lists no seed, so it can't show that the silent ones are strangers.

**What is left to try.** Compare resolved addresses, which would cover names, and keep the addresses of forgotten nodes in the map. Proxies need the program to be told its cluster's name.

**Test.** `SeedsTest.norIsOneThatIsKnownByAnotherNameThanItsOwn`.
