# create-near-former-stop: a transaction cannot create near an object while a shard that the object has left is down

**Status.** Open.

**Found by** an independent check.

**How it showed.** A program read an object on a shard that the object then left. That shard lost its majority. Every try of `tx.create(Place.near(object), ...)` was refused, while fifteen other kinds of call worked, `scope.allocate(Place.near(object), ...)` among them. Release c0f53b60 was not tried.

**Cause.** This is from reading the code. It is a gap in the fix of former-stop-strands-object. `CommitPlan` takes the shard that the program remembers. The neighbour is no target of the commit, so `Request.sought` omits it, and nobody asks its birthplace.

**Fix.** None was tried. One idea is to seek the neighbours of a commit's new objects as well as its targets.

**Tests.** `StrandedObjectsTest.aTransactionCreatesNearAnObjectThatOnlyPassedThroughIt` is expected to fail. `andSoDoesAnAllocation` passes.

**Cost.** None.
