# large-transactions-refuse-each-other: large transactions that share no object are refused on crowded nodes

**Status.** Open.

**Found by** an independent check.

**How it showed.** Three nodes held 64 shards. After `finish-upgrade`, eight threads each added to their own 2,600 objects on each of eight shards. In two runs, 15 of 27 and 16 of 28 calls failed with "no room for more locks". Under protocol 9, none of 107 did. Nothing was lost, and the sums were right.

**Cause.** From protocol 10 a shard's locks must fit its share of its nodes' memory. `LockTable.checkShareFor` lets one large transaction at a time stand outside that share. As the code reads, each transaction wins that place on some shards, is told `BUSY` on others, and starts again. Claims put only the users of one object in order, so nothing picks a winner.

**Fix.** None was tried. One idea is to give the place out in an order that all shards agree on, as claims do for objects. That would change what a log record does.

**Tests.** `LargeTransactionsTest.soDoThoseOfEight` is expected to fail. It scales the share and the transactions down, and slows the network in their stead. With one caller, or the default share, no call fails. Nor does one with a latency of 5 ms, which leaves time for many more attempts.

Some calls in that test are refused with "no room for more claims". That also showed with a share of 256 KiB and 320 objects on each shard. It has not been seen on real processes, but a fix must deal with it too.

**Cost.** None.
