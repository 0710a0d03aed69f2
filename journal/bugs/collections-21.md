# collections-21: a program went on writing to a collection whose root had gone

**Status.** Fixed.

**Found by** review.

**How it showed.** Its handles kept the old map alive, so every write was confirmed, for as long as it ran, where nobody else could find it.
Its reads were of the old map too.

**Cause.** A collection looked at its root only when it was opened. A first fix looked twice a second, which left a window of a second, or
of as long as the roots were out of reach.

**Fix.** B9: a call succeeds only if the root still points to the collection after the call has taken effect. Then the call came before any
removal, and the remover sees it. If that check fails after a write, the `ClosedException` says `mayHaveTakenEffect()`; if it gets no
answer, the write is unknown until it does. A write also checks first, so that only a true race leaves doubt. A transaction checks once for
all its collections, and one that changes roots checks in its commit. A root that goes and comes back during a call is not noticed, and need
not be: the write is in the collection that has the name. To make each write conditional on the root would leave no doubt at all, but would
make it a transaction whose home is the roots' shard. That needs room, so a key could not be removed from a full heap, and it could not send
to another shard's channel.

**Tests.** `DeletedCollectionTest`: every call of a map and a list just after the removal, writes that race with it, writes whose check gets
no answer, and a watch. Without the fix, six of its cases fail.

**Cost.** For a collection that is opened by name: a round trip to the roots' shard for each read or page, two for each write, and one a
second for each watch that waits. That shard's leader serves all of them, so it bounds their total rate. Availability: while it has no
leader or is out of reach, every such collection refuses calls, wherever its keys are, which breaks promise 6 ([tester-record-9](tester-record-9.md)). One that is opened by `ref()` pays none of this. The
speed was not measured. The API gains `NamedRoot` and three calls that take one. No format changes.
