# Scanning on the second thread, and where the nodes' time goes

**Decision.** A loan now reads the heap itself, behind a sequence lock (G15). Tracing takes **0.26 µs a replan of the loop, where it took 0.8,** and a mark is under way for about half of the time, so during one the difference is twice that.
The work has only moved: the second thread takes 0.9 more.

**The problem.** [Lending the bits](lent-marks.md) had left the loop the objects' own cache misses, and all of the work whenever the mark was 30 ms behind. Nearly all of the slowest replans met a mark. The second core was 40 to 50% idle.

## Options

| | |
|---|---|
| A lock that the loop takes to apply | The second thread shares its core with the compiler and the disk's threads. If it lost that core while it held the lock, the loop would wait for milliseconds |
| No lock, and a protocol for each kind of change | Cells are 4-byte aligned, so a reference can be read half old and half new. The mark that follows from that is in no log, and would hide a real one from the next leader (G8) |
| The same for immutable objects alone | It needs no protocol for writes, but does nothing for other programs, and orders would go back to the loop |
| **One sequence lock around all applying** | A scan that counts saw the heap between two records. **That is just what the simulator does with a step,** so seeds check the protocol, and only the lock itself needs real threads |

I had expected the last to waste a quarter of the scan in waiting. It does not show in a profile: a loan copies while the gate is open, and follows edges while it is shut.

## What it took

- **Memory.** A reader may use an address just after it has ceased to be right. So pages and word records are freed by the last reader to leave, and each stage of a scan checks its stamp before it follows what the one before has read.
- **A loan's return is activity (G5).** It may have missed an edge that was cut while it was away. Seeds did not find the lack of this in five minutes, so `LentMarkTest` does.
- **A loan skips what was allocated black.** It now reads edges later than it learns of allocations, and so can reach such an object. That takes a slot that is freed locally during the mark, and no test shows it by itself.
- **Pace.** The loop's copying used to pace the mark. A loan's work is now charged to the same credit, and the next waits until that is paid.
- **The loop takes the work back later:** only when loans are behind by a thirty-second of the heap. That was not timed by itself.
- Wide objects, and a batch that was shut out for 8,192 steps, are still copied by the loop.

**I missed one writer** ([the bug](bugs/checkpoint-writes-under-a-scan.md)). The heap closes the gate in the two methods that every change passes through. But a checkpoint writes the cells of unwritten blanks as it reads them, outside both. It was found by an independent reading, within a quarter of an hour of the push.

`loan-outlasts-cycle` stopped being caught, since a late loan now does only what the new one would, unless it truly races. `TracerTest` now asks that it touch nothing at all.

## A cheaper mark

`ReplanCost`'s mark, in ns for a replan, with the builds [on one core at once](bundles.md#each-change), three times.

| | | |
|---|---|---|
| before | 3,100; 2,983; 2,883 | |
| shades are sifted by counting, and the filter has no `BitSet` (`d8eb65f3`) | 2,749; 2,800; 2,681 | 7% |
| and the cursor goes on from the end of a batch, not from its start (`c9486e0e`) | 2,465; 2,506; 2,420 | 10% more |

It went back because objects were thought to lie beside those that point to them. After churn few do, and a second pass finds one or two in a word, where the next round finds many.
On `MarkCost`'s freshly loaded heap the two together took an object from about 140 ns to 118. To fetch 512 objects at a time, or to ask nothing about what is skipped, changed nothing in a second series.

## Measured

A quiet machine of 32 cores (EPYC), on disk, in turn with `98f9dd6a`. The new code has [bundles](bundles.md) too, but not the cheaper mark. Every answer was right.

```sh
./driftwood bench --plain --node-cores 0-7 --planner-cores 8-15 --step rate=290000,warm-up=15,seconds=5 --rate 350000 --warm-up 2 --seconds 7
```

| | before | after |
|---|---|---|
| p50 at 290,000, ms | 12.6, 5.0, 15.3 | 11.3, 3.5, 4.0 |
| p99 there | 34, 41, 354 | 116, 9.0, 9.6 |
| the slowest sync there | 11, 11, 18 | 70, 6, 6 |
| done of 350,000, under the profiler | 331,533; 350,084; 339,975 | all |
| won there | 169,782; 207,325; 199,156 | 219,158; 233,738; 224,395 |
| p50 there | 73, 14, 16 | 9.1, 4.7, 6.6 |
| p99 there | calls missed, 204, calls missed | 43, 40, 93 |
| the slowest sync there | 79, 46, 56 | 35, 3, 8 |
| stored over live there | 1.75, 1.60, 1.76 | 1.50, 1.43, 1.51 |
| replans for a second of the nodes' processors | 52,417; 51,397; 51,664 | 50,420; 50,790; 47,988 |

The disk was slower in the old code's runs, which flatters the new. 350,000 does not qualify. **The nodes' processor time for a replan did not fall:** a loop with time to spare takes shorter turns, more commits win, and the collector keeps up, where it had not.

## Where the nodes' time goes

From async-profiler in those runs at 350,000, in µs for a replan over all four nodes. Medians of three, whose range is about a fifth. The profile sees nine tenths of the processor time that the kernel counts.

| | loop, before | loop, after | other threads, before | other threads, after | the bare program |
|---|--:|--:|--:|--:|--:|
| reads | 2.47 | 1.75 | | | 0.4 |
| applying | 1.97 | 2.19 | 2.89 | 3.44 | 1.2 |
| tracing | 0.81 | 0.26 | 0.45 | 1.37 | 1.3, with the next row |
| marks that arrive, and the collector's records | 0.31 | 0.32 | 0.27 | 0.40 | |
| taking in writes and deliveries | 0.44 | 0.44 | | | |
| **the shard** | **6.0** | **5.0** | **3.6** | **5.2** | **2.9** |
| Raft, the log, packing and checkpoints | 1.9 | 2.0 | 0.7 | 0.7 | 3.3, with the next two rows |
| sockets, and turns with nothing to do | 1.8 | 3.0 | 1.0 | 1.4 | |
| the compiler, and Java's collector | | | 1.2 | 1.0 | |

Before, followers were falling behind and a tenth fewer commits won, so that column is too low for applying and tracing.

The 5.6 µs of applying are: the look-ahead 1.3, checking puts 0.6, the outbox 0.5, bundles 0.5, deliveries 0.3, the barrier 0.3, leases 0.2, and 1.9 for guards, edits, fills, sessions and dispatch.

## An overload from cold

I also tried a mark half as fast again, 33 for each allocation, together with the look-ahead that [had lost](bundles.md#what-lost), in turn with `68b76dda`. Neither is kept.
The command was as above, but with 340,000 a second from the start and then 400,000. **That was too much for cold nodes: five runs of the six missed calls at the first rate, and all at the second.** The disk stalled in all, and the host took time from some.

| at 400,000 | as it is | with both |
|---|---|---|
| done | 209,263; 336,951; 356,048 | 386,008; 319,097; 338,126 |
| stored over live | 1.97, 2.03, 1.93 | 1.88, 1.82, 1.99 |
| the longest that collection held a turn, ms | 42, 6.6, 47 | 9.0, 5.8, 4.4 |
| bundles, the barrier and their look-ahead on the loop, µs | 0.50, 0.47, 0.47 | 0.57, 0.59, 0.60 |

So the look-ahead loses on this processor too, and the pace is not settled. The loop hardly ever took the mark back, so loans seem to have kept their pace, and the garbage to come from some other part of the cycle.
**Neither that nor the two long turns were traced,** and the code from before these changes was not run so. In those overloads a read cost 2.0 to 2.4 µs.

## What stands in the way

At 500,000 a second each core has 8 µs for a replan. The shard takes 5.0 of the loop's and 5.2 of the second core's, so **moving more of it gains nothing:** both are about as full.

- **Three members each interpret every commit.** The bare program judges once, before the log, and its followers only copy. That is 4.4 of the 7.3 µs between us, and no piece of it is over a quarter.
  To do the same takes a leader that runs requests before they are committed, with locks, claims, sessions and the barrier all able to take them back. Half measures gain 2 to 4% each ([bundles.md](bundles.md#what-lost)).
- **A replan pays for marking about 14 objects,** at 115 ns each, to keep garbage under 42%. Only cycles over young objects would mark fewer ([shard-cost.md](shard-cost.md#the-most-that-young-cycles-could-gain)).
- **The loop's cache seems to be emptied between a read and its commit,** probably by the copies that frames and entries go through. A plan's 11 lines are fetched for each read, and again for the commit.
