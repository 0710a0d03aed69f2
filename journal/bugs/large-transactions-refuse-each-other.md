# large-transactions-refuse-each-other: large transactions that share no object are refused on crowded nodes

**Status.** Open.

**Found by** an independent check.

**How it showed.** Three nodes held 64 shards. After `finish-upgrade`, eight threads each added to their own 2,600 objects on each of eight shards. In two runs, 15 of 27 and 16 of 28 calls failed with "no room for more locks". Under protocol 9, none of 107 did. Nothing was lost, and the sums were right.

**Cause.** From protocol 10 a shard's locks must fit its share of its nodes' memory. `LockTable.checkShareFor` lets one large transaction at a time stand outside that share. As the code reads, each transaction wins that place on some shards, is told `BUSY` on others, and starts again. Claims put only the users of one object in order, so nothing picks a winner.

**An attempt that was undone** (`1a47e077`). A large transaction, of over a sixteenth of the share, that finds no room claims the room itself at each participant, as if it were an object (`LockRoom`). So the shards agree on an order (X9). While anyone is in that queue, a large one that has no turn can't take the place outside the share. A large claim that does not fit is cut down to the room alone, where it was refused with "no room for more claims". The bound on locks is as it was.

The table has commits and failures in 10 s, on three real nodes with 64 shards that shared four cores. Each figure is from one run.

| threads, and objects on each of eight shards | before | turns over a quarter of the share | over a sixteenth |
|---|---|---|---|
| 8, 2,600 | 10 and 15; 15 and 12 | 87 and 0; 118 and 0 | 76 and 0 |
| 16, 500 | 245 and 2 | 203 and 0 | 497 and 0 |
| 32, 200 | 445 and 10 | 447 and 9 | 1,485 and 0 |
| 64, 100 | not run | not run | 217 and 20 or more |

Two other ways were weighed, and not built. To prepare at one shard after another would hold the first one's locks for as many rounds as there are shards. Wait-die picks a winner, but a new rank for each attempt can starve a caller.

It left the last row, and an independent check found two new bugs in it:

- **It spread an outage,** against guarantee 6. A transaction that was stuck at one shard kept its turn at the others. A caller that used only healthy shards committed 3 or 4 times in 9 s, against 113 before.
- **Slow bodies queued for the room,** since a turn covered the body's rerun. With 32 threads and bodies of 400 ms, 59 of 304 and 69 of 295 calls were refused, against 20 of 236 before, in one run.

That check also saw most large `transactOnce` calls of four threads have a conflict, with or without the attempt. It is this bug, with no retry to hide it.

What is left to try is a turn that as many share as fit, that begins after the body, and that is given up when another shard holds it up.

**Tests.** `LargeTransactionsTest.soDoThoseOfEight` is expected to fail. It scales the share and the transactions down, and slows the network in their stead. Some of its calls are refused with "no room for more claims", which a fix must deal with too.
