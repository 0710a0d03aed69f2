# piled-repeats: repeats to a shard whose log was stuck took the memory that its node's other shards read with

**Status.** Fixed.

**Found by** a tester, in the fix of [piled-probes](piled-probes.md).

**How it showed.** The disks of a shard's two followers were full, and 910 migrations to it were refused. After 45 s, a healthy shard with the same leader refused every read, and cycles
stopped. 30 s later a program that had only read the healthy shard was expired.

**Cause.** The source of a move that is called off repeats that five times a second until it is answered. Each repeat left an answer waiting for the log, in a share of memory that is
the whole node's. Moves and deliveries asked for no room. Marks and fences did, but one shard could have it all.

**Fix.** One rule for every frame whose answer waits for a log: a shard's waiting answers may hold an eighth as much as is still free in the share. Any more are dropped, as a
network might drop them, and their senders repeat them. The first 64 need only room. Without that, a node with a tiny budget took one mark at a time, and
the simulator's seeds 2830463 and 2845018 failed: their cycles gave up.

**Tests.** `BudgetTest.norDoTheRepeatsOfOtherShards` and `norDoAProgramsFences` fail without the fix, and `butAFewMayWait...` without the first 64.

**Cost.** A shard with about 14,000 answers waiting drops the next, which is then 200 ms late.
