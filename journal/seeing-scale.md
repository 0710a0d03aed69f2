# Seeing what goes wrong at scale

**Decision.** Every process counts its relayed routes, their changes and its links' waits in line. `simulate --scale` prints those, can stall processes and restart nodes,
and keeps idle files compressed, so that 1,000 nodes fit in memory. No price and no routing rule changed.

**The problem.** [The run at full size](full-size.md#why-the-rate-is-missed) did 376,000 of 833,000 replans a second. Its likely cause, that programs leave their relays while
background links take the turns, had to be inferred from counts of packets. The simulator had no stalls, and ran out of heap before a cycle of 1,000 nodes had ended.

## What a wait is

A link already noted when it joined its line, and a first count used that. But that time is the loop's *previous* flush, which is right for choosing between two lines and wrong for a metric:
a loop that had slept for 50 ms would report a wait of 50 ms. So a link that may have to wait reads the clock as it joins. A near link never waits, reads no clock, and counts as a wait of zero.
A link that becomes urgent counts once in each line.

Only a node has an urgent line, since a link is urgent when a program is at its far end or waits for it. So a program publishes one figure.

## Fitting 1,000 nodes

| option | for | against |
|---|---|---|
| Files that keep no bytes. A study used these | Costs nothing | The scrubber must be switched off in production code, and a follower that falls behind the cache can't be served, so no stall may be long |
| Files on the real disk | Exact | Gigabytes for each simulated second, and I/O in the simulator |
| **Compress each file that has been idle for 100 ms** | Exact: a node can't tell | Some of the simulator's time, so only clusters of over 100 nodes do it |

That was just enough. With `-Xmx18g` and 256 orders for each node, the run took 21 GiB in all, and its heap was nearly full: it had at least six full collections. Most of it is arrays of bytes, and a sample of those that survived
pointed to files that were in use. So give it 24 GiB. The usual 2,048 orders have not been tried at that size.

## The figures to start from

All are simulated, on `d0293a16` with these changes alone, with TLS, cycles back to back, and one seed. Each command follows `./driftwood simulate`. The target with stalls, at twice the rate and at 1 ms is a p99 of 10 ms at 400 nodes.
The last two of those were run only at 100, at the same rate for each node, since the machine was crowded.

| | options | p50 / p99, ms | |
|---|---|---|---|
| A stall of 5 ms each second in every process | `--scale 100 --network ordinary --orders 512 --cycles 2 --stalls 5` | 3.3 / 12.8 | Nothing is relayed, and no link waits |
| The same at 400 nodes | `--scale 400 --network ordinary --orders 256 --cycles 1 --stalls 5 --millis 250` | 3.3 / 14.2 | The busiest node is 96% busy. The run took 18 minutes, with `-Xmx20g` |
| Twice the rate | `--scale 100 --network ordinary --orders 512 --cycles 1 --rate 4166 --millis 250` | 26.3 / 39.1 | Each planner's one loop is full. No link waits |
| A round trip of 1 ms | `--scale 100 --network ordinary --orders 512 --cycles 1 --round-trip 1` | 15.0 / 24.2 | Planners relay 90% of their routes, and hold them. Nodes' links wait 0.4 ms if urgent and 16 if not, and the nodes are 91% busy |
| 1,000 nodes at 833,000 a second | `--scale 1000 --network ordinary --planners 120 --rate 833 --orders 256 --cycles 1 --millis 250` | 3.2 / 6.2 | The planners are 92% busy. A cycle took 813 ms. In the 800 ms before, which had most of that cycle and the rise to the full rate, the p99 was 42 |
| 24 nodes, one down for 15 s in every 5 | `--scale 24 --restarts 15` | | No full cycle in 400 s. A shard was 99% full by 300 s, and 6,133 of 15,629 replans were refused, some of them for a shard that had two nodes down |

- At 1 ms the background line's mean wait rose from 6 ms in the warm-up to 16, and the run ended before it had levelled off. A replan there makes 1.6 further reads, which convoys save it on a near network.
- The 1,000 nodes' heap is tiny, so its cycle says only that reports and marks end. That run took 35 minutes, on most of one core.
- The restarts' victims are random, so outages overlap far more than they would among 400 nodes. An earlier study with other victims saw one cycle.

## At their real sizes

The same commands, with 256 orders for each node, one seed, and a quarter of a second to a second and a half measured. [results/simulated-latency.csv](../results/simulated-latency.csv) has each run and its commit. No price changed.
A run of 400 nodes needs a heap of 14 GiB, and took 10 to 28 minutes on a crowded machine. One of 1,000 only just fits in 21, and took 23.

| | target | p50 / p99 / p99.9, ms | |
|---|---|---|---|
| 400 nodes, with stalls | a p99 of 10 | 2.7 / 8.1 / 22 | Met, in two runs |
| twice the rate | 10 | 3.4 / 6.4 / 46 | Met over 0.6 s. An earlier run's two quarters of a second had 11.3 and 8.3 |
| a round trip of 1 ms | 10 | 5.4 / 7.4 / 10.5 | Met. Nothing is relayed, and no link waits |
| 1,000 nodes | planners 60% busy, a cycle in 2 s | 2.6 / 5.5 / 6.8 | Met in the mean: each of a planner's two loops is 56% busy, and the busiest 61%. A cycle took 348 ms |
| restarts | 85% | | [Met by 11 seeds of 12](waiting-cycles.md#the-shards-that-were-added) |

- **Twice the rate has no margin.** The busiest node is 100% busy, and the slowest 0.1% wait 46 ms in every stretch. I take it to be the home of the hottest order, which gets 7,000 replans a second on top of its node's 4,166, each in packets of its own. The simulator does not say which node it is.
  That node has under 1% of the calls, so the p99 lies just below its queue, and swings. One order can't be split, and no fix was tried.
- **With a round trip of 1 ms, a tenth of the load is slower than all of it:** 7.3 / 15.1. That second is the first after loading, when homes have no copies, and a light load has no convoys either. Which of the two it is was not traced.
- The 0.8 s in which the rate rises tenfold had a p99 of 10, 44, 12 and 22 ms in those four rows.
