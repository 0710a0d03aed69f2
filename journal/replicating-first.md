# A busy leader replicates before it applies

**Decision.** With over 8 KB to apply, a leader first proposes what has come in this turn, and hands it to the disk and the followers. A client lingers for 0.4 ms at most, unless its round trips pass 4 ms.
A loop whose turns are long reaps its disk less often. Near the peak these take **4, 6 and 1% off a replan's mean time.** None raises the most that the nodes can do by much.

**The problem.** A turn applied each entry as its acknowledgement came, then served its reads, and only then proposed. Those two are half of a turn, so each new write waited that long before its syncs could begin.
The slowest replans are those that meet turns of several milliseconds.

## Method

Two runs of one build on one machine have had medians of 4 and 31 ms at 340,000 a second, so whole runs can't show 5%. Instead every process took its variants from the clock, for 67 ms at a time, each by a toss of its own.
Planners wrote down one replan in eight. The change from one window's mean logarithm to the next was regressed on the variants, with little weight on outliers. A window's first 10 ms were left out.

The runs were `./driftwood bench --plain --node-cores 0-7 --planner-cores 8-15 --planners 6` on 32 EPYC cores, with 16 s at 180,000 a second and then two steps of 13 or 14 s. [The probes and variants](replicating-first/) are patches.
The method can't see what builds up over more than a window, such as garbage or a late mark. A variant that only puts work off looks better than it is.

## Each change

The change in %, in each step. Its standard error is about 2 for the mean, and 2.5 for the 97th percentile.

| | mean | 97th percentile | |
|---|---|---|---|
| replicate, then apply | -4.5, -1.3, -4.2, -6.2 | -8.0, +2.0, -9.4, -6.7 | **kept** |
| linger for 0.4 ms at most, and not 1 | -6.7, -5.3, -7.0, -4.6 | -4.8, +0.4, -4.3, -0.2 | **kept,** up to a round trip of 4 ms. Planners are busier |
| reap at half the last turn's length, from 0.1 to 1 ms | -2.6, -0.1, -1.4, -3.5; later -0.1, +1.7, -2.6, +1.0, +0.6, -2.3 | -6.6, +1.1, -3.2, -4.6; later -2.2, -1.9, -3.4, -0.7, +0.3, -6.3 | **kept,** for the tail: eight of ten steps are better |
| [pack a leader's checkpoint aside](checkpoints-off-the-loop.md) | -4.5, -1.7, -2.9, +0.6 | -4.8, +1.8, -5.1, -3.0 | **kept** |
| no linger after a program's `after(0)` | +0.8, -1.5, +2.5, -3.7 | +2.6, -1.0, +5.2, -3.2 | |
| lend followers 96 KB at a time, and not 32 | +3.2, -2.5, +2.0, -2.9 | +4.7, -3.3, +1.3, -3.6 | |
| send the commits' replies before serving reads | -0.5, +0.3, +0.3, +0.6 | +3.0, +0.3, +5.2, -1.0 | |
| lend a turn's writes from 50 µs, and not 200 | -2.6, +1.1, -1.9, -1.0 | -4.1, -2.1, -7.3, +1.9 | It would wake a thread in a nearly idle node's turns |
| or if the turn before took 200 | +3.8, -0.2, -2.3, -0.4, -2.6, -2.2 | +2.5, -0.4, -2.4, -0.8, -2.1, -1.6 | Too near nothing |
| give collection 0.25 ms of a turn, and not 1 | -0.7, -2.8, +0.7, -2.6 | -0.3, -4.8, +1.2, -1.7 | |
| *a bound:* no slice of the mark after a turn of 1 ms | -0.6, +0.1, -1.1, -0.7, -4.7, -2.9 | -4.2, -1.4, -5.5, -5.5, -3.1, -5.5 | It only puts the mark off, and starves it in an overload (A4) |

**The outbox keeps 2 MB of buffers,** where it kept a half. In an allocation profile of overloaded nodes, growing them again was 38% of all garbage.
At 340,000 a second with a median of 8 to 10 ms, the nodes now made 66 and 67 MB a second. Before, at 350,000 with 11 and 15 ms, they made 272 and 147. Those runs did not take turns, and no gain in time was shown by itself.

## Why a small entry is applied at once

To send first costs each follower a packet more in that turn. Under 8 KB, applying takes a few tens of microseconds, and so gains less than the packets cost. A node of a large cluster seldom has more, so nothing changes there.
No rule rests on when a committed entry is applied: nobody is answered before that.

Deliveries and their acknowledgements wait for an entry to ride in. The first sketch proposed early without them, so they found the log empty at the turn's end, and waited 2 and 20 ms.

## Wrong guesses

- *Proposing early gains nothing,* as [an earlier trial](reaping.md#measured) found. That one still applied first, and applying is the larger half.
- *The pacer's 64 replans a turn, with a linger of 1 ms, hold six planners to 384,000.* That is true: at 400,000 replans waited 45 ms to begin, beside planners that were 68% busy. But to skip the linger after `after(0)` gained nothing below that rate, and the shorter linger lifts the limit too.
- *The spells of long turns are the JIT's, or Java's collector's.* Of the 44 worst in three runs, 9 began near a deoptimisation, of which a node had about one a second, and 4 met a collection. All but one met a mark, which is under way for three quarters of the time. [The table](time-on-eight-cores.md) has the rest.
- *The JVM's own inlining, or the parallel collector with huge pages, would move the knee.* One run with both had p99s of 10.6, 13.2 and 16.4 ms at 310,000 to 370,000, against 11.5, 14.1 and 14.9, and pauses of up to 10 ms. One with the inlining alone failed calls, beside a sync of 34 ms.
- *The planners are the limit.* Twelve on 24 cores had a p99 of 9.2 ms at 280,000, against 13.1, and were worse from 310,000 up.

## Runs that showed nothing

Four runs were on a host that took up to twelve cores' time, and all failed calls. Three more switched variants every 134 ms, and compared plain means, whose noise was as large as the gains. They pointed the same way for the first two rows.
