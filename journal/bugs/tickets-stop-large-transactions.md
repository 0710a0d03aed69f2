# tickets-stop-large-transactions: one program's tickets and leases kept out a large transaction

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** With 24 shards on three small nodes, 7,000 tickets and 5,000 leases on a shard made it refuse a transaction of 4,000 objects, which it had just committed.

**Cause.** The fix of [leases-end-smaller-nodes](leases-end-smaller-nodes.md) kept a sixteenth of a shard's share, or 1 MiB, for prepared transactions. One prepare can count for 3.4 MB of locks.

**Fix.** While prepared transactions have less than their sixteenth, the next one may take the tables past the share, by half of it. One program's leases and one token's tickets take no more than that half, so they can't keep out a transaction that fits the share. A transaction of over half the share can still wait for the leases and tickets of several holders, as the manual says. That takes a crowded node.

To hold room back from tickets and leases was weighed, but two tokens could then take all that was left. To admit any one transaction would double what a crowded node's tables can take.

The overdraft [was not enough, and has been replaced](finish-upgrade-bars-transaction.md).

**Tests.** `TableSpaceTest.ticketsLeaveRoomForOneLargeTransactionAtATime`, which failed without the fix.

**Cost.** A small node's tables can take 192 MiB where its share is 128, if every shard has such a transaction prepared at once.
