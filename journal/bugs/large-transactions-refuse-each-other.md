# large-transactions-refuse-each-other: large transactions that share no object are refused on crowded nodes

**Status.** Open. The case that was found is fixed.

**Found by** an independent check.

**How it showed.** Three nodes held 64 shards. After `finish-upgrade`, eight threads each added to their own 2,600 objects on each of eight shards. In two runs, 15 of 27 and 16 of 28 calls failed with "no room for more locks". Under protocol 9, none of 107 did. Nothing was lost, and the sums were right.

**Cause.** From protocol 10 a shard's locks must fit its share of its nodes' memory. `LockTable.checkShareFor` lets one large transaction at a time stand outside that share. As the code reads, each transaction wins that place on some shards, is told `BUSY` on others, and starts again. Claims put only the users of one object in order, so nothing picks a winner.

**Fix.** A large transaction, of over a sixteenth of the share, that finds no room claims the room itself at each participant, as if it were an object (`LockRoom`). So the shards agree on an order (X9). While anyone is in that queue, a large one that has no turn can't take the place outside the share. A large claim that does not fit is cut down to the room alone, where it was refused with "no room for more claims". The bound on locks is as it was.

The table has commits and failures in 10 s, on three real nodes with 64 shards that shared four cores. Each figure is from one run.

| threads, and objects on each of eight shards | before | turns over a quarter of the share | over a sixteenth, as kept |
|---|---|---|---|
| 8, 2,600 | 10 and 15; 15 and 12 | 87 and 0; 118 and 0 | 76 and 0 |
| 16, 500 | 245 and 2 | 203 and 0 | 497 and 0 |
| 32, 200 | 445 and 10 | 447 and 9 | 1,485 and 0 |
| 64, 100 | not run | not run | 217 and 20 or more |

Two other ways were weighed, and not built. To prepare at one shard after another would hold the first one's locks for as many rounds as there are shards. Wait-die picks a winner, but a new rank for each attempt can starve a caller.

What is still open is the last row: smaller transactions, so many at once that they fill the share. Turns for them, one at a time, would waste most of the room on a slow network. What is left to try is a turn that as many share as fit.

**Tests.** `LargeTransactionsTest.soDoThoseOfEight` scales the share and the transactions down, and slows the network in their stead. `TableSpaceTest` has `aClaimOnTheRoomForLocksKeepsOutOnlyLargeTransactions` and `aFullShareTakesABoundedNumberOfThoseClaims`. `MiddlingTransactionsTest.soDoThoseOfAHundred` is expected to fail.

**Cost.** Under protocol 10, a prepare and a claim do something else. Up to 128 claims, or 144 KiB, are outside each replica's share. Once large transactions queue, they go one at a time, even where several would fit. One that is held up at one shard keeps its turn at the others, until its deadline. A large `transactOnce` that meets the queue has a conflict.
