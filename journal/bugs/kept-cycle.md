# kept-cycle: a cycle whose shards were all absent kept new shards from opening

**Status.** Fixed.

**Found by** the simulator.

**How it showed.** Only one shard had opened when it was cut off. The cycle under way never ended, and the other five never opened.

**Cause.** The fix of [tester-nodes-1](tester-nodes-1.md) keeps a cycle if there is no shard to go on with. But shards open only between
cycles.

**Fix.** Such a cycle is given up if a shard is waiting to open.

**Tests.** `SimulationTest`, whose seed 5 met it. There is no scripted test.

**Cost.** None.
