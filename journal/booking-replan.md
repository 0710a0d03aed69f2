# A replan that books

**Decision.** The bench, the simulator and torture share one `BookingReplan`, which keeps part of its plan and moves a booking between two of 200 vessels. It commits in the usual two rounds.

**The aim was a third of the plain replan's rate, 60,000 a second, at a p99 of 10 ms. That is missed.** The other aim, 10,000 commits a second on one vessel with 1 ms each way, is met.

## What one takes

Counted in a planner, at 6,000 a second on 40,000 orders.

| requests for each replan | Zipf 0.99 | Zipf 0.8 |
|---|---|---|
| reads, of which some follow each other | 3.3 | 3.3 |
| reads that met a lock | 0.13 | 0.03 |
| prepares | 2.5 | 2.5 |
| decisions | 0.95 | 0.99 |
| aborts | 0.28 | 0.12 |

Each good prepare is also sent its decision. So a replan puts about six things in the logs, and waits for two writes where the plain one waits for one.

## Timings

Four nodes on 8 cores and planners on 8, on a separate machine, with 500,000 orders by Zipf 0.99. The two commits ran in turn. **The host took much of the processors' time in the first three runs.**
The second commit has the one table of locks, and the check of the home that is described below. Neither has the cure for the collapse.

| run | commit | 60,000 offered: done, won | then 20,000: p50, p99 in ms | two vessels, 1 ms each way: won of 20,000 |
|---|---|---|---|---|
| 1 | `f5debb82` | 13,416, 1,418 | 34, 134 | 14,554 |
| 2 | with both | 29,159, 5,080 | 28, 105 | 14,561 |
| 3 | `f5debb82` | 39,056, 11,519 | 26, 109 | 14,388 |
| 4 | with both | 16,318, 967 | 9.9, 38 | 14,854 |
| 5 | `f5debb82` | 59,972, 36,989, at a p99 of 162 ms | 4.4, 20 | 14,667 |
| 6 | with both | 18,677, 1,648 | 13, 58 | 14,942 |

```sh
./driftwood bench --node-cores 0-7 --planner-cores 8-15 --plain --orders-per-node 500 --rate 100 --seconds 1 --warm-up 0 \
    --step rate=60000,warm-up=11,seconds=6,bookings,orders=500000 --step rate=20000,warm-up=1,seconds=4,bookings,orders=500000
# and with --delay 1 --zipf 0 --step rate=20000,warm-up=7,seconds=4,bookings,vessels=2,orders=100000
```

With two vessels every commit adds to both. The smaller is then always nearly full, which is the likely reason that a quarter lose.

## The collapse

Five of the six runs fell behind on cold JVMs, and did not recover. A shard holds 4,096 prepared transactions, which at that rate is about a tenth of a second's worth. A prepare that found no room waited for it, while its commit
held room on other shards. So each shard filled with commits that were half prepared.

Now such a commit lets go, and counts as a conflict. With the limit cut to 256, on four crowded cores and with 10,000 offered, 1,468 a second were done and 48 won before, and 9,987 and 6,412 after. That is one run each.

The first command was then run three times in turn. The later commit also has the tuning of nodes and planners, so the gain is not this cure's alone. The host took the cores in each one's first run.

| | done of 60,000 | won | p99 there, ms | p99 at 20,000 |
|---|---|---|---|---|
| `2e002ddd` | 16,813; 15,228; 59,719 | 6,277; 884; 31,556 | missed; missed; 610 | 675; 47; 46 |
| `78f83beb` | 25,120; 59,907; 59,909 | 7,497; 42,654; 37,244 | missed; 33; 124 | 132; 15; 17 |

## Other things tried

- **One table of locks** (`995aaf75`). Five hash tables with boxed keys were a tenth of a node's profile. It is kept, but no timing shows its gain: in the two quiet pairs above, the commit that has it collapsed both times.
  A later profile gave it 16%, with a longer queue. Neighbouring references shared the bins of its `HashMap`. With the keys mixed it is 9%, as at first, so **it has gained nothing that was measured.** Each of those is one run, on crowded cores.
- **Asking the home again while a prepare waits for a lock** (`fbbb58cf`), so that a loser learns sooner. It added 0.17 reads for each replan, spared no retries that could be counted, and did worse in the one pair of runs that had nothing else between them. It was taken out.
- **No claims for reads.** They were suspected of the collapse, but are only 0.02 requests for each replan.

## What stands between this and 10 ms

This is by reading the code, with the counts above. None of it has been removed.

| for each replan | plain | booking |
|---|---|---|
| passes through a log, each with its sync, before the caller is answered | 1 | 2 |
| the same before the order's next replan can read | 1 | 3, if a leg was kept on another shard |
| logged requests from the planner | 1 | 3.7 |
| deliveries that leave at once, and can't wait to [ride in an entry](riding-deliveries.md) | 0 | about 2 |

The vessels alone make nearly every replan take two rounds, since they are seldom both on the order's shard.

- **Two writes in a row.** Only committing in one round would mend that: every shard prepares at once, and the transaction has committed if all have. Whoever settles a transaction in doubt, a founding too, would then have to ask every participant. It was not built.
- **The hottest orders.** A kept leg on another shard is locked from the prepare until the delivery, and the next replan's read waits for that. At Zipf 0.99 far more than one replan in a hundred does.
- Every leg that was read is locked, even those that the replan drops. Reading only the fields that it needs would not spare that.
