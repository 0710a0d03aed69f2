# collections-6: a map whose root was on a full shard stopped at 64 keys

**Status.** Fixed.

**Found by** review.

**How it showed.** The 65th key got a `HeapFullException`, though other shards had room.

**Cause.** A split wrote the leaf first, so that shard was the commit's home. The root's shard then had to prepare, which needs room for a before-image.

**Fix.** `CommitPlan` makes a written shard that is short of room the home. A transaction that writes on two full shards is still refused, with the cause: it has one home.

**Tests.** `FullRootTest`.

**Cost.** None.
