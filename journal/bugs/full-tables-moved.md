# full-tables-moved: a node can exit when it is sent many shards whose tables are over its share

**Status.** Fixed.

**Found by** reading, as the part of [leases-end-smaller-nodes](leases-end-smaller-nodes.md) that its fix misses.

**How it showed.** Only in a test. It would take a drain to much smaller nodes while over a million leases or tickets were outstanding.

**Cause.** Placement weighs a shard by its objects alone. The lower limit on its tables stops only new work, and a checkpoint is never refused. The Java heap of a running node can't be raised, so it exits, and then starts again with a higher ceiling.

**Fix.** From protocol 10 a heartbeat gives the size of the tables of each shard that its node leads, and the planner's one test of room counts them (`NodeRoom`). Each member counts for its tables or its new share, whichever is more, and together they may come to one and a half times the node's room. With no excess, a cluster of equal nodes whose tables were all full could repair nothing.

The smaller limit takes a moment to reach the shard's log, and work that is accepted in that moment is not counted. Under protocol 9 nothing is reported. A restore or a salvage does not weigh tables either, but those nodes size their heaps by their plan.

**Tests.** `FullTablesTest`. Without the fix its small node holds twice its room. It replaces `TableSpaceTest.aNewMemberHoldsNoMoreThanItsNodesShare`, which loaded a checkpoint with no planner, and so could have passed only if tickets were thrown away.

**Cost.** A new message, `SIZED_HEARTBEAT`, with ten bytes for each shard led. A drain or a repair waits while no node has room for a shard's tables, which can be for the life of a ticket. `status` then says to add a node.
