# new-shard-ages-garbage: a shard that opens during an outage makes all objects old again

**Status.** Open.

**Found by** the simulator, in seed 285 at `10ada2f0`: "boundaries keep breaking in a clean outage".

**How it showed.** A node joined while shard 4 was silent, and shards 9 to 12 opened one after another. After each, a cycle was abandoned, since that shard "has had contact with an absent party". Nothing live is freed, and cycles go on.
But whatever was alive, or not yet collected, at each opening stays until the outage ends. Guarantee 11 allows that only after contact.

**Cause.** A shard takes the outage boundary only from the cycle that opens it (`CycleState.barrierOn`). A later shard has none, and Q4 can't tell that from having forgotten it.

**Fix.** None was built. Three were weighed.

- *Let a shard that has seen no cycle take the current boundary.* That is unsafe. It has been serving since it opened, with no list of the absent, and may have shown one of them a young object.
- *Give a shard the boundary before it serves.* That is sound, but needs a new log record and a new step in opening a shard, with a failover and a change of boundary possible in between. A mistake there frees a live object, where this bug only delays garbage.
- *Open no shard during an outage.* But to add a node is what an operator does when an outage is filling the heap.

**Tests.** `GarbageInAnOutageTest.andThoughANodeJoins`, which is expected to fail. The simulator's `OutageCheck` makes no allowance for it, so a rare seed fails.

**Cost.** None.
