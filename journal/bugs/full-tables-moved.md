# full-tables-moved: a node can exit when it is sent many shards whose tables are over its share

**Status.** Open.

**Found by** reading, as the part of [leases-end-smaller-nodes](leases-end-smaller-nodes.md) that its fix misses.

**How it showed.** Only in a test. It would take a drain to much smaller nodes while over a million leases or tickets were outstanding.

**Cause.** Placement weighs a shard by its objects alone. The lower limit on its tables stops only new work, and a checkpoint is never refused. The Java heap of a running node can't be raised, so it exits, and then starts again with a higher ceiling.

**Fix.** None yet. Members could report the size of their tables, and placement could wait with a move until those fit. A drain could then wait a day for a ticket.

**Tests.** `TableSpaceTest.aNewMemberHoldsNoMoreThanItsNodesShare`, which is expected to fail.

**Cost.** None.
