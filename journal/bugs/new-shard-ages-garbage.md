# new-shard-ages-garbage: a shard that opens during an outage makes all objects old again

**Status.** Fixed, once protocol 12 is in force.

**Found by** the simulator, in seed 285 at `10ada2f0`: "boundaries keep breaking in a clean outage".

**How it showed.** A node joined while shard 4 was silent, and shards 9 to 12 opened one after another. After each, a cycle was abandoned, since that shard "has had contact with an absent party". Nothing live is freed, and cycles go on.
But whatever was alive, or not yet collected, at each opening stays until the outage ends. Guarantee 11 allows that only after contact.

**Cause.** A shard takes the outage boundary only from the cycle that opens it (`CycleState.barrierOn`). A later shard has none, and Q4 can't tell that from having forgotten it.

**Fix.** The command that opens a shard carries the boundary (Q9). It was already logged before the shard served anybody, so no new step was needed, only a new form of it.
A shard takes the boundary only with its first fence, since a late copy would otherwise bring back one that contact has broken. If the boundary changes between two rounds of one opening, the shard keeps the
wrong one, and Q4 ends the new boundary as before.

It went into [the collector's model](../outages/CollectorModel.java) first, as a shard that opens late, with delayed copies of its command and a deposed coordinator. A million seeds pass (`java CollectorModel.java off none 1000000`).
With the rule about the first fence left out, 25 of 200,000 fail, and with the first idea below 8 do. Both free a live object.

Three had been weighed before.

- *Let a shard that has seen no cycle take the current boundary.* That is unsafe. It has been serving since it opened, with no list of the absent, and may have shown one of them a young object.
- *Give a shard the boundary before it serves.* That is sound, but needs a new log record and a new step in opening a shard, with a failover and a change of boundary possible in between. A mistake there frees a live object, where this bug only delays garbage.
- *Open no shard during an outage.* But to add a node is what an operator does when an outage is filling the heap.

**Tests.** `GarbageInAnOutageTest.andThoughANodeJoins` fails without the fix. `RacesTest.q9ALateCopyOfTheOpeningDoesNotBringBackABrokenBoundary` catches the planted bug `late-opening-revives-boundary`.

**Cost.** A new form of a command, in protocol 12.
