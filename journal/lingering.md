# A busy client spaces its turns

**Decision.** By default a client with over 32 requests in flight begins its turns at most a quarter of a round trip apart, and never waits for more than 0.4 ms. An overloaded loop
begins only as much work in a turn as stays in the processor's cache.

The limit was later [raised to 1 ms](planner-instructions.md#the-linger) for programs that hold no locks, and then [only for long round trips](replicating-first.md).

**The problem.** A loop that is not saturated takes a turn for every packet that comes, so it is always busy, and sends a packet for every few requests. Sockets took 21 to 43% of a planner,
and each of those packets costs a node as much again. And a planner that had once been overloaded stayed so: it began 512 replans in a turn, each at twice the usual cost.

## The linger

| option | |
|---|---|
| Half a round trip, whenever 16 requests are in flight | [Tried before](planner-cpu.md#lingering). 64 callers who took turns lost a quarter of their rate. |
| A fixed 0.3 ms | Not made the default. Callers whose reads take 0.15 ms would lose half. |
| Enough that writing to sockets takes a tenth of the loop's time | Not built, for the same reason: it knows nothing of how long callers wait anyway. |
| Nagle's rule for each shard's frames | Not built. It saves frames, but the loop still wakes for each reply, and one node's shards would not share packets. |
| **A quarter of the mean round trip, and 4 µs for each request in flight over 32** | Chosen. Quick reads never wait, since Linux can't sleep for under 50 µs. Nor does a light load. Round trips lengthen when nodes are busy, so they get larger packets just when they need them. |

## The work of a turn

A scratch program made 8 KB of small objects for each item, and followed 30 pointers through them after so many other items had been made. On a crowded machine, so only as a guide:

| items in flight | 1 | 16 | 64 | 256 | 1,024 |
|---|--:|--:|--:|--:|--:|
| µs for each | 0.8 to 1.2 | 1.1 to 1.8 | 1.0 to 1.7 | 1.2 to 2.5 | 3.8 to 5.5 |

So allocating is cheap, and coming back to an object after 8 MB costs 130 ns. A replan is in flight for four or five turns. A turn of over a millisecond now lowers the limit on new work by an eighth,
down to 64, or to 8 for each shard in use if that is more, since a large cluster's turns are long for their packets. Two planners that were offered 140,000 a second from cold did 75,000 for good before these two changes,
and with them caught up within 8 s (one run each, on a crowded machine).

**Wrong guess:** that the JVM's `prefetchnta` keeps new objects out of this processor's last cache. No other `AllocatePrefetchInstr`, and no prefetching at all, changed that table.

## On a quiet machine

One run each at `385358e4`, with four nodes on cores 0-7, their data in memory, and planners on 8-15. Each step took 3 s, and there was no audit.

| | p50 / p99 at 200,000 a second, ms | cores of nodes + planners there | thousands done of 280 |
|---|---|---|--:|
| four planners, no linger | 73 / missed | 7.7 + 4.6 | 189 |
| **four, with it** | 6.1 / 21 | 6.6 + 3.9 | 280 |
| eight, with it | 6.5 / 42 | 6.5 + 6.1 | 237 |
| eight with the serial collector, no linger | 7.8 / 33 | 6.7 + 6.7 | 256 |
| the same, with it | 6.0 / 39 | 6.8 + 4.9 | 244 |
| six with the serial collector, with it | 4.9 / 17 | 6.6 + 4.0 | 221 |

## What it costs

Callers who wait for their answers lose about 15%, where there are enough of them to linger and too few to fill the loop. These are thousands of calls a second, from virtual threads, in turns of half a second on a crowded machine.

| callers | reads: no linger | with it | writes: no linger | with it |
|--:|---|---|---|---|
| 64 | 154, 164, 169 | 131, 170, 183 | 62, 44, 59 | 52, 51, 56 |
| 256 | 606, 377, 364 | 461, 254, 336 | 186, 198, 186 | 157, 164, 161 |
| 1,024 | 523, 489, 296 | 606, 524, 565 | 386, 414, 279 | 273, 317, 290 |

A client can't tell such callers from an open load. **Not built:** a node could say in each reply how busy it is, and a client linger only for busy ones.
