# A true comparison

**Decision.** One driver serves every peer. It merges all its callers' keys into batches, and keeps several in flight for each partition. Valkey is the peer to beat, and it does 1.65 times our replans.

**The problem.** The README said that we did 2.3 times as many replans as Redis. A driver that was written independently, with event loops and several batches in flight, got twice as much from Redis
as ours did, and three times as much from Valkey. Ours had a virtual thread for each caller, one batch of writes in flight, and five round trips in each replan's time, the deletions among them. So we had measured our own client.
It also let the peers off lightly: their replan read two objects of the seven, and checked neither.

## What was tried

All are thousands of replans a second at a p99 within 10 ms, one run each. Two ran at a time, on the two halves of an otherwise idle 32-core machine, so differences under a tenth mean little.
The old driver's figures are from [other machines](../results/throughput.csv).

| driver | batches in flight: reads, writes | Valkey | Redis | Hazelcast | Ignite |
|---|---|--:|--:|--:|--:|
| the old one, `8f28e373` | | | 48 to 53 | 20 at most | 20 at most |
| the independent one: a command for each replan and partition | 2, 4 | 145 | 99 | | |
| a command for each batch | 2, 4 | 167 | 101 | | |
| | 2, 2 | 160 | | | |
| | 1, 2 | 163 | 103 | 38 | **22** |
| | 1, 3 | **195** | | | |
| | 2, 3 | | | **51** | 20 |
| and ZGC on the servers, while the host withheld processor time | 1, 2 | | | 19 | 13 |

Redis took Valkey's setting. With syncs, Valkey met the limit only with one batch of each kind in flight (11), and at no number of callers with three or eight batches of writes. Redis did 5 with two.
Those four ran beside each other on one disk. Alone, with one batch, both do 16 to 30. The independent driver had got 2.8 from Valkey.

- **Merging commands gains about 15% on Valkey by itself** (145 to 167), and nothing on Redis 7.0, whose script for the compare-and-set is the larger cost. I had expected only to match the independent driver.
- **Fewer batches in flight can be better.** Each `WAIT` makes the primary ask its replica, and a batch of one key takes a place as a full one does. So a lane wakes no thread until its caller has added all that it has.
- **Blocking threads were enough.** I first planned event loops, as the independent driver has. But a thread is woken once for a batch, not for a request, and the load keeps under three of its eight cores busy.
- **Hazelcast and Ignite have no call for many compare-and-sets,** so a batch is an entry processor, and each server has one partition so that a batch is one operation. That about doubled Hazelcast, and did little for Ignite.
  Hazelcast's 51 was not seen again: it did 33 to 41 in the final runs. Not tried: more partitions for each member, and plain `putAll` beside the processors.
- **The peers' servers are not saturated** at 5.5 of their 8 cores, since the replicas have less to do. More primaries than four were not tried.

The final runs are in [results/earlier-performance.md](../results/earlier-performance.md#against-the-peers). One more round was stopped after 15 minutes, where the others took nine or ten, and its output was lost.
Its host had withheld 189 s of processor time, against 2 s in the others, which lengthens every search. A hang in the driver has not been ruled out.

## The search and a cold JVM

The bench's search once failed its first two probes at 100,000 a second, because the JIT was still at work, and then never tried that rate again. A longer warm-up would cost every run, and would have to be at a rate that is not yet known.
So a failure now lapses when two later probes have passed, and is tried again. To try every failure again was set aside by reasoning: noise would then carry the search upwards, and a full run that fails costs 12%.
`RateSearchTest` has the case.

## The figures that the documents had

At `35bea1b` the bench found 119,000, 148,000 and 96,000, in turn with 141,000 to 176,000 for `1c855ed`, whose replan was not yet a transaction ([what was tried](peak-rate.md)). At a fixed 100,000 a second, the review's fixes left the processor time
within 3%, and moved p99 from between 6.2 and 7.4 ms to between 8.0 and 10.7. A replan wrote 40% more to the disk, since [the log's end is recorded twice](bugs/tester-raft-4.md). [fixed-rate.csv](../results/fixed-rate.csv) has those runs.
