# Which replans are slow

**Decision.** Nothing was changed, so about 240,000 replans a second still qualify, and **the aim of 380,000 is missed.** On a sound disk, most slow replans come while a mark and a checkpoint run together.
The worst seconds mostly come from the disk, and the planners' collector lengthens them. No remedy below was timed well enough to keep.

**The problem.** [The highest rate](highest-rate.md) left slow seconds that nobody had traced.

**How we knew.** A scratch build counted, in each process and for each 10 ms, the turns, the log's writes, the collector's time, checkpoints' pages and the replans' latencies. It also switched among variants every 250 ms.
Each run was `./driftwood bench --plain --node-cores 0-7 --planner-cores 8-15` for 15 s, on a machine that ran nothing else. Six were at 290,000 a second, and six on another machine at 260,000. No answer was wrong.

**The warm-up was too short:** 6 s at a third of the rate, and then 8 or 10 s. Some node was still filling a new segment with zeros for 46 to 92% of the measured time. The runs also mix the variants, so none is a figure for the product.
Their p99 was 394, 37, 81, 98, 49 and 27 ms at 290,000. At 260,000 it was 15.5, 405 and 21 ms, and the other three missed over 1% of their calls.

## What runs beside a slow replan

Each cell is the share of replans over 10 ms, in percent. A moment counts as collecting if that took over a tenth of the loops' time, which is taken to be the mark.

| | neither | a checkpoint on any node | collecting | both |
|---|---|---|---|---|
| 260,000, the two runs with no collapse | 0.1, 0.4 | 1.4, 6.6 | 1.5, 8.5 | **11.5, 28** |
| 290,000, the median of six | 5.3 | 8.9 | 22 | **37** |
| the share of the time, in the first of the two | 10 | 39 | 14 | 35 |

In that run the busiest loop's turn, weighted by its length, took 0.29, 0.42, 0.67 and 0.98 ms. Checkpoints and zeros often came together, and were not told apart.

**The disk stalled in three of the six runs at 260,000.** A write to the log took 3 to 9 ms on average throughout two of them, against 0.5, and the third had a spell of about five seconds.
That one then had a p99 of 8 to 10 ms in each of its last eight seconds. It fits [what the disk does by itself](disk-footprint.md). A fourth run collapsed with long turns in nodes and planners alike, and was not explained.

**A planner's collector feeds a backlog.** Its median pause was 3.1 ms in a sound run, about every 2 s. In the three runs that collapsed it was 12 to 19 ms, and up to 113, presumably since all that waits is copied. No collection was a full one.

**Wrong guess:** that one node is the limit while the others have room. At 290,000 all four loops were 92 to 96% busy, though that counts a mark's spinning. Collection took 12 to 15% of each.

## Each variant

Each cell is the share over 10 ms with the variant, and then without it in the same run. A backlog carries over from one variant to the next, so small differences mean nothing.

| | at 290,000 | at 260,000 | |
|---|---|---|---|
| Take the disk's completions after each frame | 37 / 40, 19 / 16, 20 / 21 | 6.0 / 4.1, 22 / 24 | A write is seen a fifth sooner, but its acknowledgement still waits for the turn's end. At 260,000 descriptors were also kept open |
| **A trace's slice takes at most 150 µs** | 13 / 33, 22 / 20, 12 / 18 | 4.3 / 4.1, 14 / 24 | The most promising, but flattered: it leaves marking to the other variants' time |
| A leader's checkpoint waits while it traces | | 5.6 / 4.1, 16 / 24 | Flattered likewise |
| **Those three together** | | 2.9 / 4.1, 6.6 / 24 | Worth timing in whole runs |
| A thinner mark: 12 units of work for an allocation, not 22, and a smaller least slice | 12 / 33, 20 / 20, 17 / 18 | | Flattered likewise |
| 24 entries in flight | 35 / 40, 16 / 16, 30 / 21 | | No gain |
| A client lingers for 150 µs at most | 27 / 33, 27 / 20, 22 / 18 | | No gain |
| The same for 800 µs, and a third of a round trip | 26 / 33, 35 / 20, 12 / 18 | | No gain |
| A lazy third member | 45 / 40, 22 / 16, 41 / 21 | | Lost |
| Every turn lends its writes | 45 / 40, 33 / 16, 39 / 21 | | Lost |
| No turn does | 46 / 40, 41 / 16, 42 / 21 | | Lost |

Three of the runs at 260,000 had other JVM options. Only one run on each side was sound, so these are single figures.

- `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` was to spare recompiling. It lost: p50 was 6.3 ms against 5.3, and the planners used 4.9 cores against 4.4.
- With it, each planner had three collecting threads in place of one. The median pause was 1.3 ms against 3.1.

Two things were written and are not in the product. One limits a slice to 150 µs only until the trace is behind, which an overload needs. It passed 150 seeds, and was not timed.
The other has the bench's search repeat a probe whose seconds were mostly within the limit. It was never run on a cluster.
They are `137a50a5` and `b28f8f63`, and the variants and their probes are `f43aa4e2`.

## What separates us from the floor

1. **The loop's work.** The floor takes 4 to 6 µs of the nodes' time for a replan, and we take [15 to 17 when saturated](node-cost.md), most of it on four threads. In a profile of the loops on a crowded machine, the JVM's stubs, which are probably copies of arrays,
   had 10%. No method of ours had 4%. So no single repair is left.
2. **Turns.** By reading, a commit waits for about seven turns of its leader and a follower, with two syncs among them. A mark and a checkpoint together triple a turn. To take both off the loop would be a new design.
   Even with neither, 1 to 17% of replans were slow at 290,000, so that alone is not shown to reach the aim.
3. **The disk.** Four nodes go round 12 GB of one disk, which stalls on some hosts.
4. **The planners' pauses,** which lengthen any backlog.
