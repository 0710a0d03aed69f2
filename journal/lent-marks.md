# Taking the mark off the loop

**Decision.** The loop only copies out the edges of grey objects. The node's second thread follows them, with the mark bits and the filter, which are lent to it (G15). That thread never reads the heap.

**The problem.** In a profile at 150,000 replans a second, 95% of the slowest 1% came during marks, which were half of the time. A mark took 16 to 20% of a loop that was full already, so every hop of a replan waited for a longer turn.

## Options

| | |
|---|---|
| Scan the heap on the second thread | A throwaway measured 9% more replans. But a lease rebuilds cells, a new image frees or shifts them, and a cell is called written before its image is. Each would need a protocol with the loop that no simulator of events could check. Not built. |
| Mark on a follower, whose heap is on that thread already | No race, and nothing on the loop. But marks would go to a member that may lag, and a shard may have only one. Weighed on paper. |
| Mark less often | The 42% of garbage is a promise. |
| **Lend the bits** | Chosen. What is lent shares nothing with the loop, so one check guards all of it. |

Four things were decided on the way.

- **Marks that arrive during a loan are logged unsifted,** against the mark roots alone. The plan was to queue them for the second thread. But then it would mark objects before the log had taken them, and if the log had no room, the repeat would
  seem to need no record (G8). The price is about twice as many logged marks, 26 bytes more for each replan, by arithmetic.
- **The loop takes the work back when the mark is far behind,** so a slow second thread makes it no worse than before. One that stands still does stop the mark, as it stops the node's followers.
- **A batch grows with the pacer's credit,** from 8,192 objects to 32,768, since a loan takes a turn or two however long those are.
- **Followers give way every millisecond, but keep their slices of 20.** A slice of 1 ms would have needed a turn of the loop for each, and in an overload's turns of 10 ms followers would fall behind for good. So `Loop.offloadSteps` lets the
  thread go round its work by itself. That was not timed alone.

## What it gains

**The loop does about half of the mark's work now, but a gain in the tail has not been shown.**

`MarkCost`, one run each on a crowded machine, in nanoseconds for an object. It runs a loan on the same thread, so it leaves out what passes between two cores.

| | in all | on the loop |
|---|--:|--:|
| before | 122 | 122 |
| `9e36552d` | 139 | 78 |

Its "loop" also applies the logged marks for all three members. In one profile of three real nodes at 70,000 replans a second, on that machine, marking took about 0.6 µs a replan of the loop and 0.8 of the second thread.
All of the collector took 2.1 of the loop, against a goal of 0.8: the rest is in [what is left](#what-is-left). The earlier code was not profiled beside it.

Four nodes of two cores on a quiet machine, in turn with the parent, with `bench --plain`. Each cell is the p99 in ms, and the slowest sync:

| replans a second | before | after |
|---|---|---|
| 200,000 | 71 (10), 17.5 (5), 32.6 (15) | 217 (79), 51 (41), 10.7 (5) |
| 270,000 | 109 (83), calls missed (10), 52 (23) | calls missed (48), calls missed (32), 9.9 (5) |

That machine's disk stalled in five runs of the six, and worse in two of the new code's than in any of the old one's. Only the last run had a sound disk throughout. So this shows neither a gain nor a loss,
and does not rule out that a busier second core slows the syncs. Repeat it with `--dir` in memory, and then on a sound disk.

## How it is checked

The simulator used to run offloaded work at once. Each step now has an instant of its own, among the loop's frames and turns, and followers' applying is run the same way. With the planted bugs, it frees a live object by:

| | seed |
|---|--:|
| `passive-while-lent` | 1 |
| `shades-lost-while-lent` | 3 |
| `lent-marks-not-logged` | 3 |
| `batch-logged-as-finished` | 56 |

`LentMarkTest` has a mark, a cut, a failover or a new cycle come at every step of a loan. Runs with prices (`--scale`) still do a loan's work at once, and for nothing.

## What is left

- The objects' own cache misses are still the loop's: about half of what it keeps.
- A local collection, and a mark that checks generations, as under an outage boundary or ever after a salvage, lend nothing.
- In that profile the largest piece of the collector on the loop was not the mark. It was `ClientRootSet.addAll`, which misses the cache once for each read, to see whether an object is exported.
- The loop read its processor time in every turn, which was a tenth of its collection. It now does so only during one. That was not timed alone.
