# Where a replan's time goes

Unless it says otherwise, each comparison is three alternating runs on a 32-core virtual machine that ran nothing else:
4 nodes on 8 cores, 1 million orders, `--plain`. Different rows ran on different hosts, which differ by a third or more,
so compare only within a row.

## First: memory

At 100,000 replans a second the loop was saturated, and the profile was cache misses: a lone miss costs about 400 ns on
these machines, and 68 ns in a batch of 64. Applying took 9 µs a replan over the three copies, reading 5 and marking 5.

- `Lookahead` walks all the requests of a turn one step at a time, so that their misses overlap. In profiles on a busy
  machine, reading fell to 40% and marking to about half.
- Two thirds of all applying is followers', which nobody waits for. It moved to a second thread (`Errand`), which owns the
  state machine while it works, so there are still no locks.
- Compaction turned out to run after every sweep. It now waits until the heap passes its peak.

Together, at 80,000/s (`aa867bc` against `006b3be`): p99 fell from 293, 308 and 348 ms to 22, 29 and 29, and a cycle from
1.5-2.2 s to 0.7-0.9 s. They were not measured apart.

## Then: the floor

After that, latency hardly depended on the rate: p50 was 5.8 ms at 40,000/s and 7 at 120,000. Our estimate before
building had been all about CPU for each replan, and it was the wrong question. A replan is two to four reads and two
writes in sequence, each of which passes through four turns of some loop, and a turn is mostly system calls. So p99 is
about 30 turns, and what matters is the length of a turn.

| tried | result | kept |
|---|---|---|
| A core for the loop alone, and no speculative compilation of rare branches (`0268d47` against `f527826`) | At 80,000/s p99 was 13-26 ms before and 13-17 after, which is noise. At 160,000/s, a second try had p99 of 30-71 ms against 53 ms to overload. JVM pauses seem to have grown since (see below). | yes, doubtfully |
| Spacing packets by the *average* round trip, which helps a slow network | On loopback the average is mostly queueing, so waiting fed on itself. With spacing only where the *least* round trip is slow, a shorter linger, and marking paced by allocation (`f589321` against `f5e4d65`), p99 at 40,000/s went from 11-15 ms to 9.5-10.8, for twice the packets. | yes |
| 3 planners with no linger, against 4 with 0.1 ms | A lower p99 in six pairs of six at 60,000/s: 9.7-12.1 ms against 12.3-16.5. But three planners are close to saturation at 70,000/s on a slow host. | yes |
| **Previews**: the leader replies before it is confirmed, so that a path's next read can start (`c8166f4`) | By counting turns it should have taken a fifth off the p99. Over six pairs p99 was 9.7-14.8 ms with it and 10.5-16.5 without, better in four, with 15% more packets. Too little for the risk. | no |
| **Feeding both followers at once** ([third-member.md](third-member.md)) | p99 8.1-9.7 ms against 11.6-15.7 at 60,000/s. The design had assumed that lazy was better. The quicker of two followers hides the other's long turns. | yes |

## What is in sight

- **JVM pauses of 9 to 44 ms.** ZGC's own work takes a fraction of a millisecond, so the suspect is the wait for a
  thread that has no core: with `--loop-core`, the JIT, the collector, the disk and the second thread all share one.
  The baseline's longest was 1 ms, at a seventh of the rate. Not traced.
- The log's thread shares that core too, and may wait behind the others.
- System calls are about half of the loop's time. Sending from another thread, or `io_uring`, would shorten every turn.
- Copying a shard to a new member raises p99 to 40-100 ms for several seconds.
