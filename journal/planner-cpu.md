# What a replan costs a planner, and what it waits for

**Decision.** Planners use Shenandoah, bound what they have in flight, and don't linger on a quick network. A saturated one
takes 11.6 to 14.3 µs a replan, where it took 31. The aim was 10 to 12.

**The problem.** A replan took about 31 µs of a planner's CPU at best, so 8 cores could not reach 300,000 a second. Worse, a
planner that fell behind during warm-up took three times that, and might never catch up. The aim was 10 to 12 µs.

**Where it ended.** A saturated planner takes 15.5 to 16.7 µs, or 55,000 replans a second (400 to 500 in flight, `a82e95b`, the
quietest run; one under more noise took 25). **The aim was missed.** At a third of that load it takes 25 to 50 µs, since the
packets are smaller. By then the limit was latency and not the planners' CPU, so the work turned to that.

All figures are from a 32-vCPU machine with a load of 30 to over 200 from other work. Options were run at the same moment on
neighbouring cores, or alternated every 200 ms within one run. Trust the ratios, and no p99 here. "Closed loop" is a scratch
program that keeps so many replans in flight against 4 nodes; the rest is `./driftwood bench --plain`.

Two choices below were later undone: G1, and `PerMethodTrapLimit=0`. See [stalls.md](stalls.md), and [the last section](#the-planner-as-the-limit).

## The profile

It is flat, and its warmest frames do almost nothing: they are the first to touch an object after a round trip. A replan
allocates 9.7 KB (13.1 KB under ZGC, which has no compressed pointers) in over a hundred objects, and comes back to them four or
five times. So the cost rises with how many are in flight, and I take it to be cache misses; these machines have no counters to
prove it. Sending packets is the largest single item: 12 to 17%, about 20 µs each.

## The JVM

Closed loop, 128 in flight, µs of the whole process for each replan. Each block was run side by side.

| | µs | |
|---|---|---|
| ZGC | 39 to 43 | its heap is shared memory, which got no huge pages |
| Serial, huge pages, compact headers | 30 to 35 | |
| | | |
| Serial, 16 MB young | 31 to 36 | 2 ms pauses, 13 a second |
| **G1**, 64 MB young, huge pages, compact headers | 26 to 36 | 2 to 3 ms pauses, 2 a second |
| | | |
| G1, with its own allocation prefetch | 26.2 | |
| `AllocatePrefetchInstr=3`, and with twice the distance | 26.9, 27.3 | no gain |

**Wrong guess:** that a young generation small enough to stay in the cache would win. At 8 MB, 256 replans in flight overflow
the survivor spaces, and collection took 31% of the CPU. When a planner under Serial fell behind, it was 59%, with a full
collection of 262 ms. G1 costs the same when all is well. Its young generation is 256 MB, so that few replans meet a pause.

The JIT needs about 4 s of CPU in each planner, so one that has a single core is slow for 10 to 20 s.
`PerMethodTrapLimit=0` keeps rare branches from undoing compiled code, and costs 24 to 25 µs of user time against 18. It stays,
for the sake of the p99. Less inlining on top of it changed nothing.

## Falling behind

A planner that was behind began 256 replans a turn, up to 16,384 in flight: 160 MB, none of it in any cache, at 95 µs a replan. It
now begins 12 a turn for each node, which bounds what is in flight whenever the planner is the bottleneck. This was not measured
apart from the other changes.

## Lingering

A busy program can rest between turns, deaf to its sockets, so that calls share packets and nobody pays to wake it.

| Load | No linger | Up to 0.4 ms |
|---|---|---|
| closed loop, 128 replans in flight | 1.08 packets, 40 µs | 0.56 packets, 30 µs |
| open loop, p50 | 3.1 to 3.6 ms | 4.9 to 5.2 ms (0.8 ms: 7.8 to 9.2) |
| closed loop of single calls, 64 in flight | 255,000/s | 182,000/s |

**Wrong guess:** that half a round trip would be a free default (`a82e95b`). Callers who take turns lose a quarter of their
throughput by it. And it adds about a whole linger to each round, not half: a reply that just misses a turn waits for the next.
So the default waits only when round trips are over 0.5 ms, and `Options.linger` lets a program choose. With that default, the
single calls could not be told from no linger through the noise.

## Latency

One planner at 15,000 a second, with a linger of 0.1 ms, alternating within one run:

| | before | after |
|---|---|---|
| the pacer's tick, from 200 µs to 20: mean wait to begin | 185 µs | 110 µs |
| the same: p50 | 3.3 to 3.6 ms | 3.1 to 3.2 ms |
| windows, from 8 READ and 16 WRITE frames to 32 and 60: flushes that left reads behind | 3.6% | 0.2% |
| the same, for writes | 0.6% | 0.1% |

The tick is now 50 µs and the windows are 24 and 32, which together stay under the 64 frames that a shard allows. None of 783,117
blanks had to be waited for.

**Hand-offs.** A receiver used to wait for a send to commit, then for the WAKE, and then for its take to commit. Now, while
messages keep coming, a take goes along with each write to the channel's shard, so a take can follow a send into the log before
that has committed. By counting, a hand-off is then about three rounds of writes (fill; send and take; publish) where a plain
replan is two, and it was four and a wake. It can't be fewer: the receiver must not publish before the fills are safe.

Measured, it gained less than that count suggests, perhaps because the logs were in memory, where a write is cheap. In two runs of
the full mix, alternating, with two takes going along each time:

| p50 | without | with |
|---|---|---|
| hand-offs | 5.7 and 4.6 ms | 5.2 and 4.4 ms |
| other replans | 3.6 and 2.9 ms | 3.7 and 3.1 ms |

The p99 went one way in one run and the other way in the other. Since the empty takes cost the other replans something, only one
goes along now, unless they keep finding messages. That version, and any version on a disk, was not measured against none.

## Small things, not measured singly

A batch's results no longer have a future each. Terminals are drawn from an alias table. The planner's chain of futures is two
stages shorter. Together they did not change the allocation by more than 1%, and I could not see them through the noise.

## Not done

- Writing a new plan while the old one is still being read would hide a round. A real planner could not, so this one doesn't.
- Encoding records straight into requests, and reusing requests' buffers, would save about a fifth of the allocation.
- A shard could pass a read on to the next shard itself, which would save a hop for each remote link.

## The planner as the limit

Some runs had seconds in which p50 was as usual and p99 was hundreds of milliseconds, falling steadily. Timing each planner's turns showed one of the four
saturated: 48 replans in each turn of 1.07 ms is 44,000 a second, and it was offered 40,000. So a second's debt from warming up took it eight to repay.

ZGC keeps its heap in shared memory, which gets no huge pages here, and has no compressed pointers. We had weighed it only against collectors that pause. In one run at 150,000/s, with
another collector in each planner:

| | mean turn, µs | p50, ms | p90 | p99 |
|---|---|---|---|---|
| ZGC | 169 | 5.29 | 8.07 | 16.6 |
| **Shenandoah** | 114 | 4.86 | 7.00 | 11.3 |
| generational Shenandoah | 110 | 4.86 | 7.25 | 20.7 |
| G1 | 111 | 4.79 | 6.95 | 13.9 |

In a second run Shenandoah's p50 was only 4% lower. Saturated, it took 11.6 to 14.3 µs a replan in four runs. ZGC beside it took 15.0 in one, and in the other three fell too far behind to be measured.
The price is more packets, since a quicker planner takes more turns. Lingering for 170 µs to win them back changed nothing, and 280 µs cost 8% of the p50. Turning off Shenandoah's pacing made no difference.

## A second look, after transactions

**It found little to remove.** At 55,000 replans a second a planner's loop takes 11 to 12 µs of user time for each, and the kernel the rest, of which sending packets is most. That part shrinks as turns
lengthen, so a planner is full at 80,000 to 85,000. No Java method has over 2% of the samples. Of 10.7 KB of garbage, a fifth is the bytes of requests, replies and images, another fifth is the
records, their views and their handles, and the rest is in parts of 4% or less. `d8a78c5c` took away a commit's tree of shards and its places: 2% of the garbage, and no CPU that could be measured.
Futures, the wrapper that holds a request's references, and drafts are each 2 to 7% of the garbage, and were left.

**Stalls.** In many seconds the slowest 1% were all one planner's, and had waited 20 to 40 ms to begin. I blamed Shenandoah, whose cycles come every 1.3 s. But `perf` showed cycles of 20 to 45 ms, on
the other core, with the loop running throughout, and the loop was as often full between them. Then two planners ran side by side, with different options, at 55,000 a second each:

| p99 of the wait to begin, ms | as it is | no class unloading | that, and a heap of 3 GB, touched |
|---|---|---|---|
| first pair | 1.0 | | 97 |
| second, with the cores exchanged | 0.8 | | 0.3 |
| third | | 1.1 | 5.4 |

So neither was taken. The machine was crowded, its host took cores, and one of these cores served the disk's interrupts. **The cause of the stalls was not found,** and may be just that.

| also tried, once or twice each | p99 at 110,000 a second, ms |
|---|---|
| Shenandoah | 24 to 45 |
| without its pacing | 41 |
| without class unloading | 8 |
| generational Shenandoah | 61 |
| Serial | 50 |
| G1 | 12; and 1,012 when it fell behind, and its pauses grew from 3 ms to 200 |

The heap is now touched at the start, since on real machines its first touches were the worst of the tail.

**Left as it is.** A planner that is 100 ms behind offers its client all that is due. With so much in flight each replan costs about twice as much, so a stall can become an overload: offered 150,000, two
planners did 72,000. With `--blocking`, which bounds what is in flight, they had just done 148,000.
