# stuck-moves-block-others: moves that waited for a dead shard blocked migrations between healthy ones

**Status.** Fixed, once protocol 10 is in force.

**Found by** an independent check.

**How it showed.** 128 objects had migrated away from a shard, which then lost its majority. A program moved them on, between two working shards. Every other migration between those two was then refused, at "the limit of 128 migrations".

**Cause.** A second move waits for the birthplace to shorten its forwarder, and `OutgoingMigrations.start` still counted it against its destination. One such move also blocked the rest after 4,096 others, and so did called-off moves to eight dead shards.

**Fix.** A move counts against the shards that it needs next. The destination keeps a pinned copy until it is told otherwise, so the source's oldest move is the oldest that may yet be saved. Four moves may wait for each shard, however many wait for others.

A first trial changed only the count, and was not kept, since it left the other two limits. To unpin before shortening was considered too. But the next move's compare-and-set could then reach the birthplace first, and the chain of forwarders would never shorten.

**Test.** `StrandedObjectsTest.norDoMany` and `norDoesOneHoweverManyFollowIt`, and `RequestLimitsTest.migrations`.

**Cost.** It changes what a record does. From one shard, only 128 objects of one other birthplace move at a time.
