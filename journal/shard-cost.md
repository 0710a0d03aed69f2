# What a replan costs a shard, and why there are no young cycles

**Decision.** Trim the work for each object, and let a mark make up for long turns, at a lower pace. A transaction that sends a message commits in one write, and a large one
writes its remote objects first. **Cycles over young objects are not built:** with no collector at all, the median falls by about a quarter, and they could have less than half of that.

All runs were on a machine that other work crowded, on cores of their own, with the data in memory. Most had three nodes, to leave the planners six cores. A node then
does as much as one of four does at a third more. [shard-cost.csv](../results/shard-cost.csv) has the steps. The host changed speed by more than most of the effects, so few of these are
established by latency. **No search for the highest rate was run.**

## Where the microseconds go

From async-profiler, in µs of CPU for each replan, over all three nodes. The first column is the full mix at 120,000 a second. The second is `--plain` at 170,000, with warmer JVMs and other changes
to the log, so it is an account and not a comparison. A loop is never idle at these rates: its turns just get shorter, and so the system calls take whatever is left.

| | `87f4d37a` | `ea4725c4` |
|---|---|---|
| **the loops** | 23.2 | 16.4 |
| sending, receiving, and waking the log's thread | 8.2 | 5.4 |
| reads | 2.9 | 2.1 |
| applying requests, with their fetching | 3.2 | 2.2 |
| collection: tracing, taking marks, and applying them and the sweep | 4.3 | 2.8 |
| checkpoints | 0.3 | 0.7 |
| Raft, the log, and the rest | 4.3 | 3.2 |
| **two followers applying,** on the second cores | 8.8 | 6.6 |
| of which collection | 1.6 | 1.6 |
| the disk's threads | 3.9 | 3.4 |
| the JIT | 6.1 | 0.6 |

Sessions, client roots and reports were each under 0.4. A mark takes a shard 190 ms, or 110 ns for each object.

## Trimming

`ReplanCost` runs the same requests and cycles on bare shards. Its argument is the replans that a shard gets in a turn:

```
./driftwood --version && mvn -q -Dquick -pl core -am test-compile
java @server/src/main/resources/node.options -XX:SoftMaxHeapSize=600m \
    -cp "core/target/test-classes:$(ls -dt .driftwood/builds/[0-9]* | head -1)/*" io.driftwood.shard.ReplanCost 12
```

Builds ran side by side. Each figure is over the time that the harness's own work took, which follows the host. It is one run of each, and differences under a twentieth are noise.

| | reads | applying | marking |
|---|---|---|---|
| before | 1.98 | 1.69 | 1.73 |
| `Unsafe` in place of a `MemorySegment` | 1.85 | 1.58 | 1.72 |
| and all that follows | 1.71 | 1.57 | 1.47 |

- **The segment** covered all of memory, so it checked nothing. H3's checks are in `Heap`, and are as they were. Under the JIT's profiling tier alone (`-XX:TieredStopAtLevel=3`), applying an order took 25.6 µs with it and 12.2 without,
  against about 2 when fully compiled. A busy node spends tens of seconds partly in that tier.
- **A trace** branched on each edge's mark bit, and on the filter's entry, and both usually miss the cache. It now sifts a batch's edges by counting, and a filter's two places share a cache line.
- **A path** looked each object up five times or more, and lent each reference twice. It now reads edges from the reply.
- Names are bound with no undo record, sessions are hashed, and free cells and garbage are fetched in larger groups. These could not be told from noise.

| tried | result |
|---|---|
| Marking in the order of slots, like a lift (`641e1112`, undone by the next commit) | Fetching fell from 0.69 µs to 0.53, and the bitmap that orders it took 0.16. Even. |
| Huge pages, through `GLIBC_TUNABLES` | A lone miss takes 200 ns rather than 350, and misses in a batch 9 rather than 12. The harness's reads and marks gained 10 to 20%, in one pair. Not built: a fault would stop the loop for 0.25 to 1 ms, or for as long as the kernel needs to compact. A system that has them always on gets this anyway. |

I had guessed that applying could be halved. It is a few hundred instructions for each object, none of them prominent, and a few misses.

## The most that young cycles could gain

| p50 in ms, in steps of one run | 140,000 a second | 190,000 |
|---|---|---|
| as it was | 2.4, 2.8, 2.1 | 3.8, 3.3, 3.3, 2.2 |
| slices of 80 µs rather than 300 | 2.7, 3.4 | 3.3, 2.7 |
| **no cycles** | 1.8, 2.1 | 2.3 |

Without cycles p99 was no better. Nearly all of the slowest replans, with them or without, were one planner's, waiting to begin.

The rest is arithmetic. Garbage is less young than it looks: of 100,000 replans at Zipf 0.99, 39% are their order's last, so their plans survive, and each leaves an old plan as garbage. Within the same bound there would be five young
cycles for each full one, and 2.0 plans marked for each replan where there are now 3.3. That is 40% of marking, or about 1 µs of the loops' 16. And the full marks would remain, each as intense as now, since they would start
with no more room. They would still fill far more than 1% of the time, so p99 would be theirs. Against that stand a remembered set, mark bits that must outlive a cycle but not a leader, and a bound of three cycles that would count only full ones.

## The mark's pace

At 190,000 a second the trouble was garbage: stored objects reached 1.45 to 1.48 times the live ones, where 1.5 disqualifies. Smaller slices, or a lower pace, took them to between 1.49 and 1.54.
A mark should have lasted while the heap grew by 11%, and it took 15%, and 20% at worst. Only 2% of the slices had met their bound, but allocation comes in bursts, and what did not fit was forgotten. Now it is owed, up to 16 slices.

| work for each allocation | growth during a mark: mean, worst | stored over live | p50 ms |
|---|---|---|---|
| 30 | 15%, 20% | 1.45, 1.48, 1.45 | 5.5, 3.7, 5.8 |
| 30, with the fastest sweep | 16%, 18% | 1.39, 1.42 | 4.0, 4.5 |
| 30, made up | 13%, 17% | 1.41, 1.43 | 3.7, 6.0 |
| 26, made up | 12%, 14% | 1.41 | 3.3 |
| **22, made up,** with a fast sweep | 13%, 15% | 1.39, 1.40 | 3.0, 4.7 |

The sweep's own pace was left as it was, since [a slower one had the better p99](where-the-time-goes.md#sweeps-again). So built, runs at 150,000 and 170,000 a second reached 1.40 to 1.45, the worst while a planner was catching up.
A leader had nothing to trace for a tenth of a mark, so the flow of marks between shards is not what holds it up.

## The full mix

It costs the nodes almost nothing more: migrations were 0.1 µs. But one replan in 20 is handed off, so the mix's p99 is about the hand-offs' 80th percentile, and a hand-off was three writes where a replan is two.
I suspected the receiver's takes, but a message arrived 0.2 to 0.6 ms after its sender's answer. Sending 4 or 12 takes along with each write, rather than one, changed little.

So a transaction that sends has its remote objects delivered, [however busy the program](deliver-or-write-first.md). At 130,000 a second, in the steps of one run:

| ms | others: p50, p80 | hand-offs: p50, p80 |
|---|---|---|
| written first | 2.9, 4.6 | 4.5, 7.0 |
| written first, with 12 takes | 3.3, 5.0 | 4.7, 7.0 |
| **delivered** | 2.7, 3.8 | 3.0, 4.3 |
| delivered, with 4 takes, while the host stalled | 3.3, 7.5 | 3.9, 9.2 |

An earlier run looked only at the overall p99, and could show no difference through the planners' stalls. A busy program whose every transaction sends, and makes remote objects, now pays for their second log. That was not measured.
**Nor was the mix's highest rate.** At 150,000 a second, six steps had a p50 of 2.2 to 3.7 ms, and only one a p99 under 10. In the four that were worst, all the slowest replans were one planner's, which had fallen behind.

## Loading

The outbox's buffers were the suspect. In a profile, most of loading was ordinary code that the JIT had not finished with. But the loader's transactions, with about 25 KB of remote objects each, were being delivered whenever it did not look busy.
Above 16 KiB they are now written first, which also keeps a bulk load out of the outbox. Its buffers are as they were. A million orders on four nodes, twice each in turn:

| | seconds | the nodes' CPU, s |
|---|---|---|
| `1c855ed` | 13.4, 12.4 | 84, 73 |
| `87f4d37a` | 9.2, 9.8 | 79, 82 |
| with the trimming | 9.5, 11.0 | 81, 92 |
| **and large transactions written first** (measured with a bound of 8 KiB) | 7.9, 10.3 | 65, 74 |

So here loading was not slower than at `1c855ed` in the first place, and the trimming did not help it, though I had expected it to.

## What is left

- A follower's checkpoint is cut on the loop, though its entries are applied on the second thread. That is about 0.5 µs.
- A follower fetches for one entry at a time, though it is given many.
- A replan that loses has already written its remote objects, and a quarter do lose.
