# Why the full mix misses 10 ms sooner

**Decision.** Nothing in the product changes. **A hand-off is two commits in a row, and they are three quarters of its time.** All that is special to messages and migrations is worth about half a millisecond of the p99.
The mix passed at 180,000 a second in three runs of three, and at 240,000 in one, where plain replans passed in all three. So **the aim, 85% of the plain rate, is not shown.** It takes a quicker commit.

**The problem.** Plain replans pass at 250,000 to 310,000 a second. In one run, the mix had [passed nowhere from 160,000 up](time-on-eight-cores.md#the-outcome).

**How we knew.** Planners with probes noted each stage of every hand-off, every migration, and one plain replan in 19, on the machine's one clock. Five variants took turns of 230 ms within each step, one of them with only plain replans,
so that all met the same disk. The runs had four nodes on cores 0-7 and six planners on 8-15 of a quiet EPYC, with data on disk. `tools/trial/hand-offs` at `bbd313cd` makes one, with steps of 9 s.
A variant inherits the queues of the one before, and has under 2 s of a step, so **differences of under a millisecond in a p99 are noise.**

## Where the time goes

Three runs, in milliseconds:

| | 180,000 a second | 240,000 |
|---|---|---|
| p99 with only plain replans | 6.1, 5.5, 5.3 | 9.3, 9.1, 8.7 |
| **p99 of the mix** | **9.5, 8.3, 8.2** | **11.2, 14.4, 7.9** |
| a plain replan's median: alone; in the mix | 2.9, 3.0, 2.7; 3.6, 3.4, 3.0 | 4.1, 3.8, 3.0; 4.5, 4.5, 3.3 |
| a hand-off's median | 6.6, 6.4, 5.7 | 8.1, 8.3, 6.1 |
| a migration's median | 16, 16, 14 | 18, 18, 15 |
| % of the slowest 1% that were hand-offs; plain; migrations | 59, 58, 32; 31, 31, 57; 8, 9, 9 | 55, 36, 54; 35, 54, 36; 9, 8, 9 |

A hand-off's stages, as means at 180,000. Each cell is the median of the three runs.

| | every hand-off | those in the slowest 1% | the least |
|---|--:|--:|--:|
| waiting to begin | 0.23 | 0.48 | 0.01 |
| the order's read, with its confirmation | 0.97 | 1.75 | 0.06 |
| **the commit that sends** | **2.51** | 3.06 | 0.62 |
| from that commit's answer, until the receiver has the message | 0.37 | 0.87 | 0 |
| **the compare-and-set** | **2.48** | 3.28 | 0.62 |
| in all | 6.6 | 9.4 | 1.3 |

**The least** takes a hop as 30 µs and a sync as 250, [as for a plain replan](time-on-eight-cores.md), whose least is 0.7. Two commits are the fewest: the receiver must not see a message that could yet be lost.
The lease is a third logged write, but it already overlaps the send. There were 0.8 to 1.6 leases for each hand-off, and over half were empty.

A migration is four commits in a row after its replan: the freeze, the copy, the forwarder, and the destination's proof (T4, T7). Nearly all are among the slowest, and so use a tenth of the 1%.

**Whom they hold up.** Plain replans are 0.3 to 0.7 ms slower in the mix. No one cause was found. A hand-off makes four writes (send, lease, acknowledge and publish), so the logs get about 15% more requests, by count.
On a crowded Xeon at 100,000 a second, leasing was 0.7% of the samples of a node's loop, and leasing and acknowledging 5% of its second thread's. At 120,000 there, 250 requests were turned down, nearly all for a blank, among 480,000 replans.

## What was tried

Each by itself, in the same runs. None was kept.

| p99, ms | 180,000 a second | 240,000 |
|---|---|---|
| as it is | 9.5, 8.3, 8.2 | 11.2, 14.4, 7.9 |
| no read waits for a follower's word. That is unsafe, and bounds what sending confirmed reads apart could gain | 9.5, 8.9, 7.4 | 12.6, 12.7, 7.8 |
| no migrations at all, as a bound | 7.8, 8.5, 7.8 | 11.2, 13.4, 7.9 |
| looks at a move a quarter of its age apart, where the gaps now double | 7.7, 7.8, 8.4 | 11.5, 15.8, 9.6 |

The closer looks gave a migration medians of 13.7, 14.5 and 13.9 ms against 16.0, 15.5 and 13.9, and at 240,000 of 18.4, 17.9 and 13.1 against 18.0, 18.0 and 14.9. Beside the hand-offs of the same turns that is about 4%, for more reads.

Shorter lingers took turns in three earlier runs (`bb936148` has the variants), on a host where a commit took 3.2 ms at best. The third run had a slow disk throughout.

| p99, ms | 180,000 a second | 240,000 |
|---|---|---|
| only plain replans | 7.2, 8.7, 39 | 8.6, 21, 31 |
| the mix as it is | 10.3, 13.9, 47 | 12.1, 26, 39 |
| a linger of at most 0.5 ms | 11.9, 10.9, 52 | 11.5, 44, 39 |
| of at most 0.25 ms | 11.1, 10.4, 57 | 11.9, 38, 48 |

Two designs need new rules, and were weighed by taking their stage out of each traced hand-off. **These are computed, and neither was built.**

| | what it takes off the p99, in the six steps |
|---|---|
| A lease stands at the shard, and a message is pushed as its send is applied | 0.2 to 0.4 ms |
| A compare-and-set that will lose, as 33 to 38% do, is answered as quickly as a read | 0.1 to 0.3 |
| both | 0.3 to 0.5 |

## Wrong guesses

- That the mix had a fault of its own, since it passed nowhere. On a host whose commits take 2.5 ms it passes at 180,000, and on one where they take 3.2 it does not.
- That a hand-off, which waits for its planners' turns five times, loses milliseconds to the linger. The linger is only 0.2 to 0.4 ms at these rates.
- That hand-offs are the whole tail. A third or more of it is plain replans.

## What stands in the way

**The commit.** It takes 2.3 to 3.4 ms where the least is 0.62, and a hand-off pays the difference twice. [The plain replan's table](time-on-eight-cores.md#at-90e1f76c) divides it. By the stages above, 0.5 ms off a commit would gain the mix more than all of the designs here.

## `--tls`

Three runs of `2ded6fbb` with `--plain --tls`, in turn with the first three above, in steps of 3 s. Nothing was changed, and plain runs without probes did not take part, so this is no ratio.

| a second | p99, ms | the longest sync, ms |
|---|---|---|
| 180,000 | 8.4, 10.7, 5.9 | 2, 2, 4 |
| 210,000 | 23, 18, 23 | 46, 3, 12 |
| 240,000 | 72, 13, 27 | 28, 3, 12 |

So it passed at 180,000 twice, and never above. Four of those six steps met a slow disk. [What TLS costs](tls-cost.md) has what stands in its way.
