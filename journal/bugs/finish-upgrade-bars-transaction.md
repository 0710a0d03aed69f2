# finish-upgrade-bars-transaction: on crowded nodes, a transaction within the limits could never commit under protocol 10

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A backup of 64 shards was restored on to three nodes. A transaction of 4,000 objects on each of two shards committed. After `finish-upgrade`, the idle cluster refused it until its deadline.

**Cause.** A shard's share for its tables was 2 MiB, and the transaction counted for 3.3 MB. The fix of [tickets-stop-large-transactions](tickets-stop-large-transactions.md) let one pass the share only by half.

**Fix.** A shard's largest prepared transaction is not counted against the room for prepared transactions, if it is over a sixteenth of the share. That takes the place of the overdraft. So neither small transactions nor other tables can keep a large one out, and a large one whose home is down keeps out no small ones of other homes. An empty table now takes any one row, since the largest claim was over the 1 MiB that it took.

To admit any transaction to an empty table was weighed. Under a steady load the table is never empty, so a large one would starve. A floor under the share would let leases and tickets, which last for hours, fill it on every shard.

**Test.** `TableSpaceTest.oneTransactionOfAnySizeIsPreparedBesideAllTheSmallOnesThatFit` and `aLargeTransactionThatIsNeverDecidedLeavesTheShareToOtherHomes`. Both failed without the fix. `ticketsLeaveRoomForOneLargeTransactionAtATime` required that a small transaction wait behind the large one. It now requires that of a second large one, and keeps its bound on bytes.

**Cost.** A node's tables can pass its room by one transaction for each replica. That is 3.4 MB for 4,096 objects, and 14 MB for the most locks, besides the changes. If some dozens of a node's shards each held one of the very largest at once, a node that has not restarted since it became crowded could still run out of Java heap. It would start again with a higher ceiling. Leases keep their share, so with 64 replicas on a small node one program, and so one transaction, holds at most about 2,800 messages of a shard.
