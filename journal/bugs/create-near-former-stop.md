# create-near-former-stop: a transaction cannot create near an object while a shard that the object has left is down

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program read an object on a shard that the object then left. That shard lost its majority. Every try of `tx.create(Place.near(object), ...)` was refused, while fifteen other kinds of call worked, `scope.allocate(Place.near(object), ...)` among them. Release c0f53b60 was not tried.

**Cause.** It is a gap in the fix of former-stop-strands-object. `CommitPlan` takes the shard that the program remembers. The neighbour is no target of the commit, so `Request.sought` omits it, and nobody asks its birthplace.

**Fix.** If a neighbour had migrated to a shard that has been silent for a second, the commit first locates it, which asks its birthplace, and then plans again. A transaction that begins before the program has noticed the silence still asks that shard for its blank, and is refused. An allocation is unknown in that case.

**Tests.** `StrandedObjectsTest.aTransactionCreatesNearAnObjectThatOnlyPassedThroughIt`.

**Cost.** A search for each such neighbour, during an outage.
