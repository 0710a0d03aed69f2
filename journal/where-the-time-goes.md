# Where a replan's time goes

**Decision.** First overlap the cache misses, which took the p99 at 80,000 replans a second from about 300 ms to under 30.
After that a replan waits for turns and syncs, not for CPU, so shorten those and have fewer.

Unless it says otherwise, each comparison is three alternating runs on a 32-core virtual machine that ran nothing else:
4 nodes on 8 cores, 1 million orders, `--plain`. Different rows ran on different hosts, which differ by a third or more,
so compare only within a row.

## First: memory

At 100,000 replans a second the loop was saturated, and the profile was cache misses: a lone miss costs about 400 ns on
these machines, and 68 ns in a batch of 64. Applying took 9 µs a replan over the three copies, reading 5 and marking 5.

- `Prefetcher` walks all the requests of a turn one step at a time, so that their misses overlap. In profiles on a busy
  machine, reading fell to 40% and marking to about half.
- Two thirds of all applying is followers', which nobody waits for. It moved to a second thread (`AsyncApplier`), which owns the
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
| A core for the loop alone, and no speculative compilation of rare branches (`0268d47` against `f527826`) | At 80,000/s p99 was 13-26 ms before and 13-17 after, which is noise. At 160,000/s, a second try had p99 of 30-71 ms against 53 ms to overload. JVM pauses seem to have grown since. | the core; not the flag ([stalls.md](stalls.md)) |
| Spacing packets by the *average* round trip, which helps a slow network | On loopback the average is mostly queueing, so waiting fed on itself. With spacing only where the *least* round trip is slow, a shorter linger, and marking paced by allocation (`f589321` against `f5e4d65`), p99 at 40,000/s went from 11-15 ms to 9.5-10.8, for twice the packets. | yes |
| 3 planners with no linger, against 4 with 0.1 ms | A lower p99 in six pairs of six at 60,000/s: 9.7-12.1 ms against 12.3-16.5. But three planners are close to saturation at 70,000/s on a slow host. | yes |
| **Previews**: the leader replies before it is confirmed, so that a path's next read can start (`c8166f4`) | By counting turns it should have taken a fifth off the p99. Over six pairs p99 was 9.7-14.8 ms with it and 10.5-16.5 without, better in four, with 15% more packets. Too little for the risk. | no |
| **Feeding both followers at once** ([third-member.md](third-member.md)) | p99 8.1-9.7 ms against 11.6-15.7 at 60,000/s. The design had assumed that lazy was better. The quicker of two followers hides the other's long turns. | yes |

## Then: stalls, and the disk

The worst 1% was not the floor at all, but [stalls](stalls.md). And with [reads in one round trip](reads.md), a turn took only
55 µs, while a sync took 700 and a write waited for one and a half. With the logs in memory, p50 was 2 ms against 5.

A sync that grows its file took 520 µs with four writers, and one that overwrites took 375. `fallocate` made no difference.
Segments were reused, but not until the first checkpoints, half a minute in. `SegmentPreallocator` now fills one with zeros ahead of
the log, which doubles the bytes written until then. A node's mean sync fell from about 700 µs to 400.

## Telling small gains from noise

Hosts drift by a third within minutes, which hid everything under 20%. So a scratch build switched between variants every
103 ms, in all processes at once, and counted each replan for the variant that it began in. At 150,000 or 160,000/s:

| variant | p50 | p90 | kept |
|---|---|---|---|
| send a turn's frames before its slice of collection (`12aee73`) | -9% | -13% | yes |
| 8 entries in flight rather than 4; 16 was no better | -4% | -4% | yes |
| 1 entry in flight (`1ad8eaf`) | +27% | +29% | no |
| the third member fed lazily | +26% | +38% | no |
| the least slice of marking 4 times smaller, or larger | +3%, +7% | +4%, +6% | no |
| a linger of 150 µs in the planners | +9% | 0 | no |
| spinning before sleeping, in nodes or in planners | -2%, -3% | -1%, -2% | no: both together gave 7%, for a core that never rests |
| spinning in the log's thread; starting a sync earlier in the turn; larger errands | within 2% | | no |

## Garbage at the top

At 240,000/s stored objects reached 1.5 times the live ones. Doubling the sweep's pace changed nothing: it proposed one stretch a turn, and a busy loop
takes few turns. Now a stretch may be four times as long (`0d6713e`), and a sweep takes 0.3 s rather than 0.6.

That alone made things worse. Cycles were timed for their end, so they just followed each other more closely, and marks took a larger share of the loop.
Garbage peaks when the sweep *begins*, and they are now timed for that (`8a6a34f`). At 150,000/s there are 9 cycles in 20 s where there were 10 to 12, and
stored peaks at 1.41 to 1.42 rather than 1.33 to 1.40. In the same three alternating pairs p50 was 6.0, 3.5 and 3.1 ms against 5.4, 3.2 and 4.0: no gain that we can show.

## Sweeps, again

Second by second at 114,000/s, p50 was 3.4 ms between cycles and 5.0 while marking, but the p99 came from the seconds with a sweep: 10 to 13 ms against 7.6. A sweep took
0.4 s, and then nothing happened for 0.7. Since garbage peaks when a sweep begins, all that time is free to use. Switched every 4 s in one run of 110 s at 135,000/s:

| a sweep's pace | p50 | p90 | p99 | p99.9 |
|---|---|---|---|---|
| 4 objects for each that is allocated, and 500,000 a second more | 4.03 | 6.40 | 11.8 | 23.6 |
| 2.5 for each | 3.84 | 5.77 | 9.4 | 19.0 |

A fixed slow pace would make the next cycle late whenever a mark is slow. So each leader works out the pace from how much was born during its mark, between 2 and 6, and goes
at 6 if its shard is nearly full (`0171e11`). The cost is that garbage lasts longer on average, though its peak is the same, 1.41 times live.
In that commit, local collection also rests four times as long while it finds little and cycles are going on. It had taken 2.5% of the loop. That was not timed apart.
It now does so only while they reach their sweeps ([bugs.md](bugs.md#local-collection-rested-longer-while-cycles-were-being-given-up)).

With the planners' new collector and the changes in [stalls.md](stalls.md#third-look-follow-the-slow-probe), at 140,000/s, `a2be8da` had a p99 of 8.4, 6.3 and 9.3 ms against
10.2, 9.5 and 8.5 for `928fe2f`. That is better in two pairs of three, and within the hosts' drift. The CPU for each replan was the same.

## Episodes

Now and then a run that should pass has a p99 of 40 to 150 ms or more, and the search settles far too low. We had no way to tell the machine's share, so the bench now has a control, which syncs
4 KB of its own every 20 ms. In the one episode since, three probes in a row had a p50 of 15 to 29 ms at 148,000 to 168,000/s, with the nodes *less* busy than usual. The control's worst sync was 7 to 11 ms in
those, and 1 to 5 in the other 25 trials. All four nodes write to that one disk. The other cause that we found is [a saturated planner](planner-cpu.md#the-planner-as-the-limit).
Which of these spoiled the earlier comparison with Redis can't be known now.

At `f165629`, on another machine, they were common, and we watched the disk's counters. The four nodes wrote 400 to 500 MB/s at about 200,000 replans a second, in 25,000 writes of 0.1 ms each. In an episode the same writes took 0.5 to 2 ms,
and for a second or two at worst, 20 ms at 90 MB/s. Few blocks were being discarded, so that old suspect is unlikely. Episodes began about 45 s into a load, which suggests the host writing back its cache. But four plain writers,
overwriting 450 MB/s with `O_DIRECT` and `O_DSYNC` for 150 s, met just one stall, of 14 ms. That was an hour and a half later, and it overwrote only 2 GB, where the nodes go round 17. So at `4b52575` we ran them in turn, once each:

| | seconds | slow seconds | |
|---|---|---|---|
| 150,000 replans/s on the disk, about 400 MB/s | 120 | 13 with a p99 over 20 ms | p99.9 293 ms; the control's sync took up to 54 |
| plain writers, 400 MB/s over 2 GB | 90 | 1 with a write over 10 ms | 28 ms |
| plain writers, 420 MB/s over 17 GB | 130 | 5 | up to 29 ms |
| 150,000 replans/s with data in memory | 120 | 2 | p99.9 21 ms, and p99 5.9 |

So the disk is nearly all of the miss, and it stalls without Driftwood too, if less. In another run in memory, all that was left was [the machine's stall every two minutes](stalls.md#the-machines-own-stall-every-two-minutes).

## What is in sight

- **The profile is flat.** At 140,000/s the loop gives a quarter to sending, and a sixth each to applying, collection and reads. Marking in the order of slots might save 3%.
- **Marking adds half to a replan's latency**, for half of the time. Most garbage here is young, so cycles that marked only young objects could halve that. It would change the protocol, and was not built. [Measured later](shard-cost.md), there is much less to gain.
- **Checkpoints** are behind most of the remaining slow moments: every node's syncs take 4 to 9 ms together, on the one disk.
- **Planners** allocate about 10 KB for each replan, with no large item. Six were slower than four, because each lengthens every node's turn.
