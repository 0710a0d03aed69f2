# Simulated latency

**Decision.** Give the simulator's turns a cost, and use it for the network that we can't rent. At 400 nodes it gives a p50 / p99 of 2.9 / 6.1 ms, within the target of 10. At first it gave 6.1 / 12.0.
On the real network it is right about the median and too hopeful about the tail ([results/earlier-scaling.md](../results/earlier-scaling.md#a-simulation-of-an-ordinary-network)).

The model has since been given [more costs, skew and longer runs](dear-packets.md), under which this design has a p99 of 38 ms.

## The model

A process is one loop. A turn takes all that has come, and lasts as long as its costs; its packets leave one after another. The costs were set before the
real runs at 8 and 100 nodes were read, and were not fitted to them.

| | | from |
|---|---|---|
| round trip, packet, sync | 0.2 ms; 10 µs, at the sender and again at the receiver; 0.5 ms | the target's own terms |
| a request | 12 µs, all charged to its leader's loop | Nodes took 48 µs for each replan at 160,000 a second, on all their threads. Less about 15 for packets, over about three requests |
| a replan | 25 µs of the planner's loop | Planners took 30 there, less about 5 for packets |
| a frame; waking a loop | 1 µs; 20 µs | guesses |
| the tunnel | a round trip of 2 ms, and 50 µs of one more thread for each packet | [measured earlier](scale.md) |

It leaves out stalls of any kind, TCP's own packets, the client's spacing of its turns, and the time that a mark takes of a loop, though not a mark's packets. There are
1,024 orders for each node, picked uniformly, and no hand-offs or migrations. A run measures a fraction of a second, from one seed, and the oracle is off.

## Why it missed

| | p50 / p99 in ms | planners' loops busy |
|---|---|---|
| 100 nodes | 5.7 / 14.1 | 98% |
| 100 nodes, frames always go through groups | 9.2 / 15.4 | 74%, and the nodes' 95% |
| 100 nodes, twice the planners | 2.7 / 6.6 | 48% |
| 100 nodes, the home shard always delivers | 2.9 / 7.4 | 86% |
| 400 nodes, an earlier build that always delivered | 3.1 / 7.0 | 90% |

A busy program on a quick network [writes remote objects first](deliver-or-write-first.md). That wins on four nodes, where a packet carries many requests. Among a hundred, nearly every
request is a packet, and the extra round fills the planner's loop. Delivering whenever a program uses many shards should meet the target in this model. That rule was then built, and does.
Every run is in [simulated-latency.csv](../results/simulated-latency.csv).
A run on the tunnel needs a second of warm-up, or the nodes have not yet taken to groups: 100 nodes give 56 / 98 with `--millis 300`, and 43 / 74 with 1000. So the first
prediction, 51 / 91 against a real 53 / 138, was close partly by accident.
Two runs at 400 nodes ran out of a Java heap of 24 GB, and have no row. One, patched always to deliver, had 2.9 / 5.8 in its last 100 ms of warm-up.
