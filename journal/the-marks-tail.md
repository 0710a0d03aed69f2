# The mark's tail

**Decision.** A silent shard is probed, and only the batches that the probe overtakes are sent again. Marks are packed. A leader that is behind the least pace takes loans four times as large.
The coordinator and each leader log where the time of a slow cycle went. **The target of 10 s is not shown to be met:** in a model the mark alone falls from 18 to 23 s to 10 to 14, and the rest is the starved shards' own scanning.

**The problem.** [At full size](time-at-full-size.md) the median shard had sent its marks in 5 s, half were finished at 10.8, and the last at 17.5.

## The model

The simulator can't hold a billion marks, and with fewer no batch fills and no window closes. So `MarkTail`, among the test classes of `core`, runs the real outboxes, frames and coordinator for 400 shards of 5 million objects.
Heaps, tracers, logs, relays and tunnels are only counted and timed. Five machines, of two nodes each, run for a third of the time. **Their costs are my assumptions,** and so are the losses and the misplaced leaders. It has no calls, programs, sweep or rescan.
Its arguments are the slow machines, a tunnel's MB a second, frames lost in a million, shards whose leader the others seek in the wrong place, and a seed. A run takes about 90 s and a Java heap of 4 GB.
All runs but the last row's were as with `-Dprice=CHEAP`. Small loans are `-Dloan=32768 -Dshades=262144`, and unpacked marks `-Dprotocol=11`. The other changes were switched off in a scratch build.

The code as it was, in simulated seconds of the stage MARK:

| | half | 90% | the last | the stage |
|---|--:|--:|--:|--:|
| `0 200 0 0 1`: no slow machine | 5.1 | 5.2 | 5.2 | 5.4 |
| `5 200 0 0 1`: five | 11.9 | 12.6 | 13.2 | 14.4 |
| `5 60 0 0 1`: and narrow tunnels | 9.9 | 12.2 | 14.6 | 15.1 |
| `5 200 100 3 1`: five, with a few frames that miss | 12.5 | 12.6 | 18.9 | 20.0 |
| the real machines | 10.8 | 11.5 | 17.5 | |

So it has the real shape, though that does not prove the causes. In it, from 5 s to about 12 the slow shards are still scanning, and their marks keep waking all the others. The rest is timers: among 400 shards a batch that missed waited 1.4 s, then 2.8, then 5.6,
and only from when all others to that shard had been acknowledged. The two waves take 0.3 to 1.8 s.

Each change by itself, as the length of the stage:

| | `5 200 100 3 1` | `5 60 0 0 1` | `5 200 100 3 2` | `5 200 100 3 3` | frames and MB for each shard, in the first |
|---|--:|--:|--:|--:|---|
| before | 20.0 | 15.1 | 23.1 | 17.7 | 4,834; 19.0 |
| probes, after four round trips | 14.0 | 14.4 | | | 3,214; 18.8 |
| packed marks | 20.2 | 13.2 | | | 4,736; 7.8 |
| larger loans, and four times the queue of shades | 17.6 | 15.1 | | | 4,515; 18.9 |
| **all three** | **13.0** | **12.7** | **14.2** | **10.2** | 3,185; 7.7 |
| batches that grow while they wait for the window; not kept | 19.9 | 19.2 | | | 4,360; 19.0 |
| all three, and growing batches | 12.7 | 12.7 | 13.9 | 10.0 | 2,790; 7.7 |
| all three, with none of the barrier's marks (`-DcutNs=2000000000`) | | | 14.2 | 10.2 | |
| all three, with short batches deferred, each 0.1, 0.5 or 1 ms | | | | 9.5, 10.0, 10.0 | |

- **Probes.** One real shard had received 3.2 times the median's marks, which I take to have been repeats. An empty batch now goes behind the others, as in TCP's RACK-TLP. It is small, so it can go sooner. It acknowledges nothing, so G4 and G5 are as they were.
  `MarkOutboxTest` catches `probe-acknowledges-marks`. Batches of up to 64 marks are simply repeated, and are not packed, so few seeds reach either change.
- **Packing** keeps the generation, so a mark means what it did. It takes as many bits as the batch's widest slot and generation. The model's have 26; older heaps will have a few more.
- **Loans.** On a real node whose two threads each shared a core with a process that came and went, a mark of 3.5 million objects took 5.3 to 7.3 s against 2, and 85 to 95% of that went in loans. In one mark of five it refused 94,000 marks for its queue of shades.
  That is a rough figure from shared cores. **The gain of larger loans is only modelled:** in the real runs below the starved node never fell far enough behind to take them.
  At first they let the loop copy and hand on four times as many edges at once, when the second thread had been shut out. The logs of 100 machines showed late leaders with few loans and much time outside them, and `TracerTest` now holds the bound.

## Tried, and not kept

**[Growing batches](the-marks-tail/growing-batches.patch)** gain nothing by themselves. With more bytes in flight they overflow a slow shard's inbox.

**[Sleeping between loans](the-marks-tail/sleeping.patch).** A loop takes empty turns until a loan is paid for. I was sure that these were most of the 38% of the loop that a mark takes, and that they starved the tunnel. That figure counts the second thread too.
Three real nodes of 2.8 million objects each, at 6,250 replans a second with cycles back to back, on a quiet machine, in turn. Both threads of one node were then starved as above.

| | as it is | sleeping, with larger loans |
|---|---|---|
| the loop's processor time in 7 s, s | 6.4, 6.1, 6.2 | 5.7, 5.9, 5.7 |
| marks that ended in those | 8, 8, 8 | 5, 4, 5 |
| starved, the median mark, s | 1.9, 2.2, 1.9 | 2.4, 2.4, 2.2 |
| p50 before it was starved, ms | 1.4, 1.4, 1.4 | 1.4, 1.5, 1.4 |

With almost no load, once each on shared cores, a mark took 0.73 s against 1.17 to 1.3, and 0.31 s of the loop against 0.47. So [the earlier finding](cheap-marks.md#the-pace) stands. A first such run was lost to a mistake in my script.

**Left alone, by the model:** the barrier's trickle, which costs 4% of the frames and no time, and the ration of deferred batches.

## On 100 machines

One run, with 2.1 million objects a shard, of a build that still slept and had others' changes too. Cycles took 3 to 4 s, as they did without these changes: there is little tail at that size. No marks were refused.
A leader that was through early sent 2,500 to 6,000 frames, where 1,300 would have held its marks. The model does not show that, since one of its marks stands for 16 objects.

## What stands in the way

- **A starved leader must still scan its 5 million objects.** In the model the last scan ends at 9.5 to 13 s, and the stage 0.7 to 2 s later. Only another member could do that sooner, and a new leader scans again all that is not logged as finished. That rescan was not studied.
- **The other stages took 5.5 s** at full size, each for its slowest party, and were not changed. By reading, a leader logs its result in about 90 records, one in each turn, which is slow where turns are long.
- Half of all marks are edges back, and during a loan those are logged too. The log's copies of marks are now more bytes than the marks themselves.

## Reading a real run

A cycle or a mark of 3 s or more is logged at INFO, and a shorter one at DEBUG, in milliseconds from the start of the stage. `GcCycle` gives each stage's length, when half, 90% and all had finished, and the last three. For each of those it has its slowest answer,
when it was last seen to work, and whether its leader changed. A shard that is woken by a slow one's marks counts as unfinished, so each leader's `Marker` says how long it had grey objects, what it waited for, and what it sent again.
