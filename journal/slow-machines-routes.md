# Routes on machines that stall

**Decision.** A process loses none of its budget of packets while links wait in line (N2). And a program keeps a relay for as long as it is good, where it used to go back to its column's after 5 s (N4).

**The problem.** At full size, at `90e1f76c`, the median node's background links waited 33 ms for a turn, and the worst node's 2,200 to 4,700. Marks' acknowledgements and the coordinator's polls waited there, and a cycle was abandoned for a shard that only seemed silent.
A program changed 106 routes a second, and sent its unanswered requests again at each.

## Why a line took seconds

These are that run's nodes in windows of 2 s, ranked by the background wait. Each figure is the median of its band.

| rank | background wait, ms | the loop's turns a second | links' turns a second | so for each turn |
|---|--:|--:|--:|--:|
| 45 to 55% | 20 | 1,125 | 4,655 | 4 |
| 97 to 98% | 308 | 463 | 1,966 | 4 |
| 99.5 to 99.9% | 1,464 | 109 | 769 | 7 |
| the worst 0.1% | 3,596 | 30 | 378 | 13 |

The budget was never to be under 4,000 packets a second. But it saved up only eight packets, and was spent only at the end of a turn. So a loop whose host had taken its processor, and whose turns were long, had a tenth of it.
Its pongs were then late, others pinged it directly, and all its 400 links came into line.

Now a packet is paid for from when the oldest link in line began to wait. The rate over time is the same, and an idle process still saves up only eight.

## Simulated

The routers alone, on 400 nodes and 120 programs, with a round trip of 6 ms. A node asks 2,500 questions a second, and a program 8,000, which it repeats when their route changes. Every process runs for a mean of 3 ms and stalls for 2.
Now and then it stalls for 50, and an eighth of the nodes often for 60. Six nodes often stall for 250, and give links their turns only every 25 ms. One seed, in three stretches of 2 s after the first.

| | before | the whole budget | and programs keep their relays |
|---|---|---|---|
| the worst node's background wait, ms | 553, 1,259, 862 | 57, 151, 116 | 112, 73, 87 |
| the median node's | 43, 26, 25 | 14, 16, 14 | 15, 14, 15 |
| a question to or from one of the six, median | 297, 420, 342 | 64, 150, 62 | 70, 62, 67 |
| any other node's question, p99 | 624, 260, 215 | 223, 188, 196 | 232, 165, 179 |
| a program's, p99 | 141, 186, 158 | 102, 163, 122 | 116, 105, 117 |
| a program's route changes a second | 70, 78, 85 | 48, 67, 78 | 56, 49, 52 |
| a process's packets a second | 3,524, 3,282, 3,271 | 3,925, 3,862, 3,862 | 3,925, 3,863, 3,856 |

- **The price is up to a sixth more packets,** since stalls no longer cost any budget. The real run's median node was at its budget already.
- Keeping a relay saves a third of a program's changes. What it does for the p99 is within the chance of one seed. The rest of the changes are relays that really stalled, and leaving those is what shortens the tail.
- Programs must not all try the next column. Two that met at one relay would see the same stalls and move on together, until all used one node. So each has its own order. That was reasoned, and not run.
- Nodes still go back to their columns, and so change as many routes as before. They repeat nothing when they do.
- A first version of this simulation had less than half the load. Routes then went direct, rightly, and it showed nothing of relays.

**Not built:** a least wait for background links, to save packets. A node has some 40, so only a wait of over 20 ms would save any, and at the full load they wait that long already.
