# A cheaper mark

**Decision.** Take grey objects in the order of their slots, with no mark stack, and take an arriving mark by its slot. A mark costs 56 ns an object, against about 110.
A trace's slices are smoothed, and may be longer when it is behind. The loop does not sleep while objects are grey: that was built, and gained nothing.

**The problem.** Collection cost the nodes 5.2 µs a replan, where a bare program spends 0.9. In a profile, tracing and arriving marks were about half of that, and most of those were cache misses.
To keep garbage under 42%, each replan pays for marking about 25 objects.

## The mark itself

`MarkCost` marks the benchmark's graph of 7.3 million objects on four shards of three members, with no network or disk. Run it with a node's JVM options, and the test classes of `core` and `raft` on the class path.
These are nanoseconds of processor time for an object: about the median of cycles 4 to 12, in three runs in turn on a quiet machine. Each row includes those above it.

| | | |
|---|---|---|
| `94c3cd29` | with a mark stack | 154, 111, 99 |
| `b5373a42` | grey objects in the order of their slots | 85, 73, 71 |
| `13b2c075` | an arriving mark is taken by its slot, with no look at its generation | 60, 60, 65 |
| `850aec0b` | logged marks are applied in one short loop, and not shaded again | 56, 57, 55 |
| `d994120e` | the filter has no branches, and the outbox keeps its open batches in an array | 56, 55, 55 |

The last gained nothing here. In a profile of real nodes on busy cores the new filter was dearer, probably since it is cold at each slice, so `77ec4d37` put the old one back.
Huge pages and another Java collector were each tried once on busy cores, where the noise hid any difference.

A mark is still checked by generation under an outage boundary, after a loss, and until the roots have been taken. At other times only a forged reference can be stale, and it now keeps whatever has its slot.

**What is left** is about 1.4 µs a replan, by multiplication. A fifth is the objects' own cache misses, and about a third is bits in bitmaps that are not in the cache either.
On a node, reading the thread's processor time around slices was another 7% of all collection.

## The pace

A slice was at most 8,192 objects and references, unless a turn took 6 ms. At 500,000 replans a second on four shards a mark needs 16 million a second, so it would fall behind once turns took half a millisecond.
Leases of references also bring their work in bursts. `SlicePacer` spreads that over 20 ms, and lets a trace that is behind take a third of the loop. That is from arithmetic and `SlicePacerTest`: it has not been run at that rate.

We guessed that a loop which spins while objects are grey wastes its core and spoils its batches. So `7f1460ad` also let it sleep once it had done what was due. Four nodes of two cores, in turn, for 10 s each:

| | the earlier pace | smoothed, and sleeping |
|---|---|---|
| p99 at 100,000 a second | 5.6, 4.9, 5.4 ms | 6.1, 5.2, 5.7 |
| p99 at 200,000 | 10.6, 7.8, 20.0 | 12.3, 12.6, 272 |
| the nodes' busy cores there | 5.46, 5.36, 5.42 | 5.47, 5.44, 5.53 |
| the most that collection took of a turn there | 3.3, 1.0, 1.2 ms | 1.9, 1.3, 3.5 |

The guess was wrong. Spinning uses time that no request wants, in slices of a few microseconds, and sleeping saved none. The run of 272 ms was not traced; its planners were busier than in any other.
The sleeping was taken out again. The smoothing stays, and **has not been timed by itself.**
