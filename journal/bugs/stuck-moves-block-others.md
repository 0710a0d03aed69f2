# stuck-moves-block-others: moves that wait for a dead shard block migrations between healthy ones

**Status.** Open.

**Found by** an independent check.

**How it showed.** 128 objects had migrated away from a shard, which then lost its majority. A program moved them on, between two working shards. Every other migration between those two was then refused, at "the limit of 128 migrations".

**Cause.** A second move is reported as made once its copy is saved. It then waits for the birthplace to shorten its forwarder, and `OutgoingMigrations.start` still counts it against its destination. From reading, one such move also blocks the rest after 4,096 others, and so do called-off moves to eight dead shards.

**Fix.** None yet. Count a move against the shard that it is waiting for, and refuse a second move while its birthplace is silent. A trial of the first half passed the test. It was not kept: it leaves the other two limits, and it changes what a log record does, so it must wait for a version of the protocol.

**Tests.** `StrandedObjectsTest.norDoMany`, which is expected to fail. The one before it moves only ten, and passes.

**Cost.** None.
