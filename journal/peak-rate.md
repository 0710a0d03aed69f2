# Getting the peak rate back

**Decision.** Remove work from the nodes, and add no tuning of the JVM. A conflict is no longer thrown, more cache misses overlap, fewer objects take blanks,
replication makes less garbage, and a steady load avoids arrays over 256 KiB. **That was not shown to be enough.**

**The problem.** After transactions and the bounds, searches on one machine found 162,500 replans a second, against 162,500 to 240,000 at `1c855ed`
([replan-round-trips.md](replan-round-trips.md)).

## What the profiles showed

Each build was profiled once, with JFR and `perf`, at 80,000 replans a second with its data in memory, on a crowded machine. A quieter host would batch differently, so
these figures are rough, and no change was timed alone.

| four nodes, or four planners | `1c855ed` | before | after |
|---|---|---|---|
| samples in the nodes' compiled code, on both threads | 32,900 | 37,100 | 32,800 |
| the same in planners | 24,800 | 25,800 | 29,800, at a higher load, and with admission control |
| the nodes' Java garbage, MB/s | 47 | 57 | 30 |
| seconds between a node's Java collections | about 6 | about 3.5 on one node, and 3 to 7 in a second run | mostly 4 to 10 |

- **Conflicts were thrown.** A fifth to a quarter of commits meet one, on three members. The old compare-and-set just returned.
- **Lone cache misses.** A tenth of the Java samples waited for the cell that had just been filled, or for the order's field in its page. Both are now fetched in groups, as is
  what a sweep needs of each page. Much of that time only moved into the fetching.
- **ZGC's pages.** The bench's nodes now get `-Xmx1568m`, so an array over 256 KiB takes a page of 32 MB, not 16, out of a soft limit of 192. A lagging follower's appends were
  that large, and on one node they came together with seven collections in a second. Appends now stop at 128 KiB, and a program's root set at 32,000 objects.
  Raising the soft limit with the page size was not tried, since it is more tuning of the JVM.
- **Blanks** were taken for every remote object, and now only for those that another shard points to.
- **A busy planner still had some objects delivered.** It was judged just after its replies, when little is in flight.
- **Garbage** comes with each append, not each replan. Headers and held replies are now used again, and MicroRaft is not told what can commit nothing. The aim was a tenth of
  `1c855ed`'s, and it is about two thirds. The rest is in many small parts: MicroRaft's entries and handlers, the disk's tasks, root updates, and buffers that grow again.

**Wrong guesses.** That the malloc for each reply, the budget, routing or the collector had taken the time: none stood out in the profile. And that the 79 to 94 collections of a node's run,
against 11 to 13, were under steady load. Most were during loading, where the outbox's buffers pass 256 KiB again and again. That is not mended.

## On a quiet machine

[replan-cost.csv](../results/replan-cost.csv) has the runs, three of each in turn.

- **Fixed steps.** At 160,000 a second p99 was 9.9, 13.6 and 8.9 ms, and at 200,000 it was 18.0, 16.3 and 17.9. The host took cores from two of `1c855ed`'s runs. Its third had 6.2 and 16.3.
  At 240,000 that run had 17.6, and ours 83 or worse.
- **Searches.** 135,000 qualified once. Two more searches were cut off at 142 s, after full runs had failed at 119,000 and 130,000 with a p99 of 11 to 12 ms. `1c855ed` qualified at
  148,000, 100,000 and 80,000. Its range is wider than any difference, but its best run was better than all of ours, both here and in the fixed steps.

## What is left

- **The commit is about 70% of a replan's mean time** at 120,000 to 200,000 a second: 3 to 5.5 ms for two synced writes. Whether it is slower than at `1c855ed`, which has no such trace, is not known.
- **At 240,000 the planners fall behind.** Nearly all of the slowest 1% waited to begin. A planner makes 11 KB of garbage for each replan, and its profile is flat.
- **Loading is slower,** by a tenth to a half, and nodes are busier for the first 15 s after it. The loader's objects are delivered, so that may be the compiler meeting the other path.

## After the work on the log, the shard and the client

[disk-bytes.md](disk-bytes.md), [java-garbage.md](java-garbage.md), [shard-cost.md](shard-cost.md) and [planner-cpu.md](planner-cpu.md) each removed some work. **The peak did not gain, and is now shown to be lower than `1c855ed`'s.**
On a quiet machine, in turn, searches found 119,000, 148,000 and 96,000, against 141,000, 176,000 and 176,000, and Redis's 48,000 to 53,000 ([throughput.csv](../results/throughput.csv)).

Fixed steps of 3 to 6 s, after 24 s of warming, show how small the difference is that moves a search so far. Each cell has the runs' p50, and then their p99, in ms.

| replans a second | `1c855ed`, five runs | `e98137f8`, two | without the log's linger, two | always delivering, one |
|---|---|---|---|---|
| 50,000 | 2.6 to 3.0; 4.0 to 4.6 | 2.8, 3.0; 15.4, 5.5 | 3.0, 3.2; 4.7, 5.6 | 1.6; 3.0 |
| 150,000 | 3.8 to 5.5; 7.4 to 10.2 | 4.9, 5.0; 12.0, 12.2 | 4.8, 4.7; 10.0, 11.0 | 3.0; 7.7 |
| 180,000 | 3.9 to 6.3; 7.6 to 30.6 | 5.4, 6.2; 13.4, 13.8 | 5.9, 5.5; 14.4, 11.2 | 3.8; 12.4 |

- **The limit is latency, and not processor time.** Both builds saturate somewhere from 180,000 to 290,000, with the nodes at 6.5 of their 8 cores. p99 crosses 10 ms well before that, and rises slowly, so 2 ms there is a fifth of the rate.
- **The commit is seven tenths of a replan,** and a little over half of the slowest 1%: 2.9 to 4.9 ms at 180,000, for two writes in turn. A read takes 0.4 to 0.8 ms, and a sync 0.3 to 0.4. So a write waits for several turns of busy loops. Which of those are ours to remove is not known.
- **The linger is not the cause.** Nor are more planners a cure: with 6 and 8 the p99 at 190,000 was no better than with 4, and they took longer to warm.
- **Always delivering** has the lower median by 0.7 to 1.4 ms in most steps below 180,000, and the same or a worse p99 from there on. In an earlier set its p99 at 150,000 was 6.7 and 11.1, against 8.4, 8.2 and 6.0, and one run collapsed at 210,000.
  It makes nine times the Java garbage, 58 MB/s. Removing that is the next thing to try, since it has only one write to wait for. A third run of it ended after 130 s, before its first step. Its output was not kept, and 22 more loads did not repeat that.
- **Warming takes over half a minute** in both builds, and a search whose first probes fail never looks higher.
