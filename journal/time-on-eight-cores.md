# Where the time goes on eight cores

**Decision.** [Take the mark's bursts off the loop](scanning-off-the-loop.md) first. The slowest 1% are replans that meet a long turn during a mark, unless [the disk stalls](unwritten-segments.md).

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

**At 340,000** the one run on disk met [the disk's limit](unwritten-segments.md): syncs took 14 ms, the loops were half idle, and 237,000 were done. Another, at 350,000, did not meet it, and had a p50 of 4.7 and a p99 of 24.

**Wrong guess:** that data in memory would show the nodes without the disk. On tmpfs threads make the log's writes, and fault in its pages, which fills the second core. The p99 at 280,000 was 58 ms.

## Pacing the mark otherwise

One variant for each cycle, in one run at 280,000. Each tolerates a debt of 3% of the heap's allocations before it takes a third of the loop, or stops lending. A cycle of each that met the disk's limit is left out.

| a slice takes | each cycle's p99, ms | a mark, s |
|---|---|--:|
| as it was: up to half as long as the rest of the turn | 11.7, 14.1, 10.9, 18.7, 9.1 | 0.93 |
| what makes the turn up to 300 µs | 9.7, 9.7, 7.9, 9.8, 9.4 | 1.17 |
| a sixth as long as the rest of the turn | 12.8, 11.0, 9.4, 9.2, 13.5 | 0.95 |
| 100 µs, in turns of under 600 | 9.4, 9.2, 9.3, 8.6, 11.9 | 1.11 |

A second run was spoiled by the host. The tolerance was kept. The slices no longer matter, since the second thread now scans.

## Again, with the scan off the loop

**This is no repeat of the table.** Both runs at `05859c60`, with `fallocate`, met the disk's limit on a busier host, and missed calls. They show only what an overloaded disk looks like.

| | 340,000 offered | 390,000 offered |
|---|---|---|
| done; p50, ms | 280,000; 95 | 309,000; 95 |
| of a commit in the nodes, ms: proposing, reaching the follower, its syncs, the answer, applying | 3.7, 2.0, **11.8**, 1.5, 1.4 | 3.3, 2.5, **11.1**, 1.7, 1.2 |
| slices of collection, % of a loop | 2 | 1 to 2 |
| loops; second threads; planners, % running | 77; 37; 81 | 78; 32; 80 |
| the furthest that a follower's applying fell behind, MB | 830 | 740 |

A follower that has fallen out of the 16 MB cache reads its log back from the disk that is stalling, so it stays behind. On a sound disk [that code](scanning-off-the-loop.md#measured) has a p99 of 9.0 and 9.6 ms at 290,000.

## What stands in the way

1. **The disk,** whenever its limit holds.
2. **The busiest leader's load.** Its turns are twice the idlest's, since the popular orders fall unevenly on four shards.
3. **A leader's own checkpoint,** which is written on its loop. During one, turns of over 1.5 ms took 53 and 67% of the time in those two runs, against 37 and 48 otherwise.
4. **Raft and the log,** which are 12% of the long turns at 350,000: `io_submit` 5.9, copying into the batch 2.0, packing 1.6, copying into frames 1.5 and into the cache 1.1. A submission takes about 15 µs, and a node makes 4,000 a second.

Two remedies were tried by turns in those runs, and the disk hid whatever they do. One had a leader's checkpoint skip long turns, or go at half the pace. The other reaped the disk less often in long turns, for fewer submissions:
p50 was 87 and 106 ms as it is, 94 and 91 with a gap of half the last turn, and 105 and 91 with one of 1 ms. Neither is in the product.

## Three nodes of 8 cores

One run each, in memory, with six planners on 8 cores, in steps of 3 s. Three nodes of 2 cores did at most 309,000 a second, and three of 8 did 400,000, which is **1.3 times, against an aim of 3.** The host took up to a tenth of the larger run's cores.
Its planners were the limit: their loops ran 94% of the time, while a node's main loop ran 71% and each of its four others 48%. So a machine of 32 cores can't show that ratio, until a planner costs half as much.

The probes and every variant are in `tools/trial`, at the commit "Keep the probes and variants that traced the tail".

## At `a7269df9`

`a7269df9`, the release and Valkey with no disk took turns three times, with six planners for both builds. [ladders.csv](../results/ladders.csv) has the steps. **The aim of three times Valkey is missed: it is 1.8 done and 1.7 won,** by the medians.

| | `a7269df9` | the release | Valkey |
|---|---|---|---|
| best step, thousands done | 280, 250, 310 | none, 250, 250 | 145, 171, 155 |
| p99 at 250,000, ms | 8.2, 7.1, 5.8 | 14.9, 9.9, 9.7 | |
| µs of the nodes there | 23.6, 24.2, 22.7 | 22.9, 24.4, 24.1 | |
| µs of the planners | 15.8, 16.2, 15.6 | 19.1, 18.2, 18.1 | |

The first 280 passed at 9.98 ms, and the second run's failed at 10.96. The best steps overlap the release's, and the nodes' processor time has not fallen. Every step from 310,000 to 340,000 that failed on the new build met a sync of 14 ms or more,
but two at 370,000 failed with none over 6, so the disk is not the only limit. The release's first run had syncs of 6 to 85 ms throughout.

Once each, `--blocking` passed at 250,000 (9.93 ms; its other steps met slow syncs), and the full mix passed nowhere from 160,000 up (10.6 to 15.1 ms). `--tls` was not run.

## The outcome

This is `e7596f0b`, in turn with the release and Valkey (sessions 25 to 27 in [results/](../results/README.md)). Every audit passed.

| | target | figure | |
|---|---|---|---|
| over Valkey with no disk, done and won | 3 | **1.4 and 1.4,** by the medians: 220, 250 and 280 thousand done, against 158, 182 and 182 | missed |
| µs for a replan at 250,000: all the nodes' threads; planners | under 7 on a loop; 8 | 24 to 26; 15. The floor's 500,000 on eight cores is 16 at most for the nodes. The loop alone was not timed | missed |
| the full mix | 85% of plain | 73% and 79%, in two rounds | missed |
| `--blocking` | 85% | 86% and 89% | met |
| `--tls` | 85% | 86% and 79% | met in one of two |
| p50 and p99 at 100,000 | 1.5 and 4 ms | 2.1 to 2.6, and 3.9 to 4.5 | missed |
| a node killed and restarted at 175,000 | no miss; under 20 ms from 2 s on | No miss in two runs, but seconds of up to 68 ms, and of 232 and 337 some 20 to 30 s after the restart | missed |
| three nodes of 8 cores against 2 | 3 times | Not repeated. It was [1.3](#three-nodes-of-8-cores) | missed |
| the collector's longest pause in ten minutes at 175,000 | under 5 ms | 2.9, once. The two runs with a kill had 5.1 and 6.7 | met |
| bytes for a copy | 80 | 79.5 in the ten minutes, and 79 to 84 in the ladders' steps, as for the release (79 to 85) | level |
| the baseline, `7a6a2c7`, once, on another machine | | A p99 of 29 ms at 10,000 a second, and 400 µs of the nodes for each | |

The host took up to eight cores' time during the third round's plain run, kill and full mix. They failed calls, and give no ratio. Steps are 30,000 apart, which is over a tenth, so those ratios are rough.

The ratio to Valkey is lower than the 1.8 above. Valkey's median was 155,000 on that machine and ours 280,000. The two commits did not take turns, so a loss between them is not ruled out.
**The nodes take 6 to 13% more processor time than the release's at 250,000** (25.7, 23.6 and 25.3 µs, against 22.8, 22.2 and 22.9), and about the same at 340,000. I did not trace it. The release passed no step here: its p99 at 100,000 was 14 to 16 ms, with syncs of 6 to 8.

## At `9af935d6`

This has [a leader's checkpoint packed aside](checkpoints-off-the-loop.md), and [the changes to the order of a turn](replicating-first.md). It took turns with 0.2.0 and Valkey with no disk, three times (sessions 28 and 29 in [results/](../results/README.md)). Every audit passed.
**The aim of twice Valkey in each run is missed in all three, and the best step is no better than 0.2.0's.**

| | `9af935d6` | 0.2.0 | Valkey |
|---|---|---|---|
| best step, thousands done | 100, 280, 250 | 250, 250, 250 | 164, 147, 194 |
| won | 79, 195, 177 | 179, 178, 177 | 122, 108, 143 |
| **over Valkey, done; won** | **0.6, 1.9, 1.3; 0.6, 1.8, 1.2** | 1.5, 1.7, 1.3; 1.5, 1.6, 1.2 | |
| p99 at 280,000, ms | 19.0, 8.9, 11.1 | 10.3, 51, 15.3 | |
| at 310,000 | 91, 10.4, 14.6 | 92, 83, 16.5 | |
| at 340,000 | 331, 13.5, 14.5 | 46,596, 9,518 and 585 calls failed | |
| at 400,000 | calls failed, 24, 51 | calls failed twice, 347 | |
| µs for a replan at 250,000: nodes; planners | 28.9, 25.2, 26.2; 17.6, 16.1, 16.9 | 24.3, 24.5, 25.4; 15.4, 15.8, 15.7 | |

Past the knee two runs of the three are far better. **The first was worse than 0.2.0's at every step from 100,000 to 280,000, and I did not trace that.** The host took next to no time from it. Its 2 s at 160,000 passed, and 220,000 failed at 12.6 ms.
More processor time goes on each replan below the knee, probably for the shorter linger's packets.

| beside 0.2.0 | `9af935d6` | 0.2.0 | |
|---|---|---|---|
| indexed, 256 callers, thousands | 30.2, 28.2, 31.7 | 31.2, 32.5, 31.2 | **3% lower by the medians,** with ranges that overlap |
| 1,024 callers | 42, 40, 53 | 41, 44, 40 | level |
| bookings, p99 at 38,000 and at 75,000, ms | 10.7, 10.7, 10.6; 13.6, 14.1, 15.2 | 11.7, 9.6, 10.3; 14.9, 13.4, 13.5 | level |
| YCSB A, B, C and F with 64 threads, medians | 67, 150, 167, 56 | 68, 155, 162, 55 | level. C's p99 was 1.5 to 1.9 ms, against 1.2 to 1.5 |
| one thread's scan of a list, millions | 4.7, 3.7, 3.7 | 5.1, 5.1, 5.1 | **slower** |

Neither loss was traced. A rough look at the scan, twice on shared cores, did not show it: 3.0 and 3.0 million for 0.2.0, 2.9 and 3.4 for `e708c4f8`, and 3.6 and 4.0 for `7f953644`. YCSB with 512 threads was not run, and nor was the floor.

### Where the time goes

Mean milliseconds at 310,000 a second in the second and third runs, by the bench's own traces. The least is counted [as before](#at-90e1f76c).

| | every replan | the slowest 1% | the least |
|---|--:|--:|--:|
| waiting to begin, and in the planner | 0.56, 0.68 | 1.6, 2.1 | 0.01 |
| queued to be sent | 0.18, 0.31 | 0.7, 8.2 | 0 |
| the order's read | 1.09, 1.31 | 2.0, 4.8 | 0.06 |
| other reads | 0.18, 0.20 | 2.1, 1.5 | 0 |
| the commit | 3.34, 3.90 | 4.9, 12.1 | 0.62 |
| **in all** | **5.4, 6.4** | **11.2, 28.8** | **0.7** |

The rest is from runs with probes at 300,000, on other machines, while variants were being switched. A loop never waits for the disk, and runs 94 to 96% of the time. Its second thread runs 45 to 50%, the one that sends 18, and the JIT 6. A planner runs 70%.

| % of a loop's turns | all of them | those of over 2 ms |
|---|--:|--:|
| applying | 28 | 35 to 37 |
| reads | 16 to 17 | 19 to 20 |
| collection, some of it within applying | 5 | 9 to 10 |
| checkpoints, and lending followers' entries | 3 | 6 to 7 |
| writing to sockets | 13 | 1 |
| reaping the disk, some of it within the rows above | 7 | 7 to 8 |
| the rest, by subtraction: receiving, frames, Raft and the log | about 28 | about 20 |

The slowest 1% met a turn of over 2 ms in 62 and 86% of cases, against 13 and 15% of all. For a leader's checkpoint those were 87 and 85 against 58 and 61, for a planner's turn of 2 ms 38 and 35 against 10, and for a sync of 3 ms 16 and 36 against 5.

### What stands in the way

Twice Valkey's commits takes about 320,000 to 450,000 a second here, since fewer of ours win. The nodes can do about 400,000 at any latency.

1. **One loop at a time saturates, for 0.05 to 2 s.** Of the 44 worst such spells, all but one were during a mark. Turns are then 1.5 to 12 ms, and hold more of everything.
   A turn is a fixed cost over one minus the load. At 330,000 a mark took the usual turn from 0.4 or 0.5 ms to 0.6 to 0.9 in one run. To leave the mark's slices out of long turns [took only 5%](replicating-first.md#each-change) off the tail.
2. **The same work takes up to twice as long from one moment to another.** Applying a byte took a median of 3.6 ns on one node and 5.4 on another in the same step, and 5 to 9 in those spells. The host reported no time taken.
   It may be shared caches or sibling threads, which can't be seen from inside. So two runs of one build differ by more than all these changes gain.
3. **Applying and reading are half of a long turn, and flat.** No method of ours has 2% of a loop, and all copying of bytes 9%. The floor [judges a commit once](scanning-off-the-loop.md#what-stands-in-the-way), before the log, which we don't.
4. **A batch and its end record take 1.1 ms** on that disk under this load, and 2.2 for the slowest 1%.
