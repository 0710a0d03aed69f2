# Where the time goes on eight cores

**Decision.** Take the mark's bursts off the loop first, and then [the zeros off the disk](unwritten-segments.md). The slowest 1% are replans whose leader is in a mark. Checkpoints and planners have no more than their share.

**The problem.** Four nodes of two cores did 340,000 plain replans a second, but only 220,000 to 280,000 within a p99 of 10 ms. The aim is 500,000.

**How we knew.** A build with probes wrote each turn, frame, entry, acknowledgement and write, with its time, to a mapped file, and one replan in 16. The runs were `./driftwood bench --plain --node-cores 0-7 --planner-cores 8-15`,
after 12 to 14 s at 150,000 a second, on a quiet EPYC of 32 cores with one disk.

## At `90e1f76c`

Mean milliseconds at 280,000 a second, in one run of 12 s whose p50 was 4.2 and p99 12.8. Two windows of another run had p99s of 13.7 and 16.5.

| | every replan | the slowest 1% | the least |
|---|--:|--:|--:|
| waiting to begin, and in the planner | 0.52 | 0.96 | 0.01 |
| queued to be sent | 0.17 | 0.43 | 0 |
| the order's read | 0.92 | 3.58 | 0.06 |
| other reads | 0.20 | 0.95 | 0 |
| the commit | 3.04 | 8.40 | 0.62 |
| **in all** | **4.85** | **14.3** | **0.7** |

The commit, from the nodes' side. These are means over frames, and the slowest 1% of those:

| | every frame | the slowest 1% | the least |
|---|--:|--:|--:|
| taken by the leader, until proposed | 0.17 | 0.44 | 0 |
| until the quicker follower has it | 0.27 | 1.37 | 0.03 |
| until that acknowledges: half a sync's wait, the batch, its end record | 1.12 | 1.25 | 0.50 |
| until the leader has heard | 0.27 | 1.45 | 0.03 |
| until applied | 0.10 | 0.63 | 0 |
| by subtraction: in sockets, waiting for the leader's turn and the planner's | 1.1 | | 0.06 |

**The least** takes a hop over loopback as 30 µs and a bare sync as 250, with no queue anywhere. The least for the rate is [the floor's](targets-and-figures.md): a bare program with the same syncs and copies does 500,000 or more.

| share of a core, at 280,000 | running | ready, and waiting for the core |
|---|--:|--:|
| a loop | 98%, with 94 in turns | 0 |
| of that, slices of collection; checkpoints and feeding followers | 8; 3 to 4 | |
| the second thread, for followers and marks | 39 | 11 |
| the thread that sends | 12 | 4 |
| a planner's loop | 66 | 1 |

No thread waits for the disk. A loop never sleeps at this rate, so its 94% says little: with less to do it only takes more turns. Their length, weighted by time, shows the load. It was 0.26, 0.40, 0.54 and 0.63 ms on the four nodes.

## Why the slowest were slowest

The share of replans that began within 8 ms before, or 2 after, each thing. Three windows of 8 s:

| | every replan | the slowest 1% |
|---|---|---|
| **a node's turn of over 2 ms** | 14, 17, 21 | **99, 74, 98** |
| **slices of collection taking over 8% of the loops** | 49, 47, 54 | **93, 73, 100** |
| a checkpoint on any node | 85, 100, 88 | 76, 100, 79 |
| a planner's turn of over 2 ms | 9, 8, 8 | 28, 46, 6 |
| a sync of over 3 ms | 1, 9, 1 | 16, 20, 9 |

A long turn has no one culprit. Of 5,633 that were sampled with `perf`, under 40 spent half of their time in one method. They hold more of everything, and twice the share of marking. A turn takes what came during the last, so its length is
a fixed cost over one minus the load, and a replan waits for about eight. When a mark fell 30 ms behind it took a third of the loop, and that is more than the busiest leader has to spare.

**At 340,000** the one run on disk met [the disk's limit on bytes](unwritten-segments.md): syncs took 14 ms, the loops were half idle, and 237,000 were done. Another, at 350,000, did not meet it, and had a p50 of 4.7 and a p99 of 24.

**Wrong guess:** that data in memory would show the nodes without the disk. On tmpfs threads make the log's writes, and fault in its pages, which fills the second core. The p99 at 280,000 was 58 ms.

## Pacing the mark otherwise

One variant for each cycle, in one run at 280,000. Each tolerates a debt of 3% of the heap's allocations before it takes a third of the loop, or stops lending. A cycle of each that met the disk's limit is left out.

| a slice takes | each cycle's p99, ms | a mark, s |
|---|---|--:|
| as it was: up to half as long as the rest of the turn | 11.7, 14.1, 10.9, 18.7, 9.1 | 0.93 |
| what makes the turn up to 300 µs | 9.7, 9.7, 7.9, 9.8, 9.4 | 1.17 |
| a sixth as long as the rest of the turn | 12.8, 11.0, 9.4, 9.2, 13.5 | 0.95 |
| 100 µs, in turns of under 600 | 9.4, 9.2, 9.3, 8.6, 11.9 | 1.11 |

A second run was spoiled by the host.
