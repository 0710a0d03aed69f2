# leases-end-smaller-nodes: after a drain, leases and tickets ran nodes out of Java heap

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A cluster of 24 shards was drained to three nodes of 1 GiB. Programs then leased messages and issued tickets on every shard, within the documented limits. Up to all three nodes exited with `OutOfMemoryError`, and one exited again when it was restarted.

**Cause.** Each member keeps its shard's leases, tickets, locks and claims on the Java heap, and each of those tables had only a fixed limit. The heap was sized for four members, and placement gives a node any number.

**Fix.** It has two parts.

From protocol 10, a shard's tables count against a limit (`TableSpace`). Its leader works that out from the map, as the least of its nodes' even shares, and puts it in the log (`ShardSettings`). Only new work asks for room: a lease, a ticket, a prepare, a claim, a migration, and a program's first write. The outbox counts, and is never refused for this. Each table keeps a sixteenth whatever the others take, so tickets can't stop small transactions. Large ones [needed more](tickets-stop-large-transactions.md).

The launcher reads the node's saved map before it sizes the heap (`StoredLoad`). A node with more members than planned may grow by 112 MiB for each member, so one that is already overfull starts again.

Three other designs were weighed, and not built. To count the tables against the limit on objects would need a Java heap as large as `memory`, and a full shard could not lease the messages that would empty it. A fixed part of that limit is too little for a small node, or too much for one of 2 GiB. A high ceiling for every node would let garbage take a full node past its container.

**What it leaves.** Under protocol 9 a running node can still be filled until it exits, since members must refuse as the earlier release does. A checkpoint is never refused either, so a node that is sent many shards whose tables were filled on larger nodes [can exit](full-tables-moved.md). Both then start again, with the higher ceiling. The remote SATB queue, the records of finished migrations and the named roots keep their fixed bounds. `cluster up` still sizes its nodes by their settings alone.

**Tests.** `TableSpaceTest` and `CrowdedRestartTest`. The simulator gives two seeds in five a tiny limit. Under protocol 9 the script ended two nodes, and both stayed up after their restart. Under protocol 10 no node exits, but the script gives up with code 2: its consumers ask to wait ten minutes for a lease, and at the limit they do. A copy whose calls give up soon, and go on to the next shard, filled all 24 and passed.

**Cost.** A new log record, and 20 bytes in a checkpoint. On a crowded node the documented counts are out of reach: with 24 members on 1 GiB, a program can lease about 7,500 messages on a shard. Such a node's Java heap may outgrow its container's plan once it has restarted.
