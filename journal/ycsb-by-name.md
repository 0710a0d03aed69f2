# YCSB through one connection, by name

**Decision.** The comparison uses one connection with up to three loops, and a hashed map's first splits are at the shards' borders. The aim was twice Hazelcast's rate on all four workloads, and **it was missed**. With 64 threads Driftwood does 0.7 to 1.2 times that, and with 512 about 1.4 to 1.5.

## The runs

On a quiet machine, in turn, with the servers on eight cores and YCSB on eight others. Each workload ran for only 2 s, after 10 s of warming up. Driftwood syncs every write on two nodes, and Hazelcast has no disk. [ycsb.csv](../results/ycsb.csv) has the commands.

| thousands a second | A | B | C | F |
|---|--:|--:|--:|--:|
| before, at `9db812f4` | 41, 44, 41 | 69, 73, 69 | 74, 73, 73 | 34, 35, 34 |
| at `aa523364`, one loop | 77 | 125 | 133 | 56 |
| **and up to three** | **87, 81, 76** | **160, 156, 161** | **179, 176, 178** | **66, 70, 63** |
| Hazelcast | 122, 125, 120 | 142, 146, 140 | 155, 154, 157 | 82, 92, 85 |
| 512 threads: Driftwood, up to three loops | 238 | 255 | 269 | 176 |
| 512 threads: Hazelcast | 159 | 183 | 194 | 116 |

With 512 threads Driftwood's p99 on B and C was 12 and 13 ms, against Hazelcast's 6.

## What each change gained

- **[Delegated roots](delegated-roots.md)** took a read from two requests to one, and an update from three.
- **First splits at the borders.** A leaf used to split in halves, each of which went to the shard of its middle key, and left its values behind. So a few thousand values ended up away from their keys, and each call on one was a transaction.
  Now only those of the first leaf do: 52 of 4,000 after plain puts by 256 callers, and 373 after transactions, whose values are placed before the split. These two changes were not timed apart, nor from others' changes between those commits.
- **More loops** gain a quarter to a third on B and C, and about 5 and 17% on A and F, against one run.

In that same trial of a new map, 4,000 transactions ran 4,001 bodies, in each of four runs, and none was refused.

## Why it is missed

Sixty-four threads that each wait for their answer do 64 calls in one latency. Twice Hazelcast would take a mean of 0.21 ms on C, and 0.26 on A.

- **A read takes 0.36 ms.** Each is one request, so there is none left to remove. A profile of the client was flat, and had few samples in Java at all. The guess is that the time goes on four wake-ups in a row (loop, node, loop, caller) and their packets. It was not measured.
- **An update takes about 1.2 ms,** going by A's mean of 0.79. It waits for a sync on two nodes, which here share one disk. Even if reads took no time, A could not pass 110,000.

More callers hide the syncs, as the last rows show. Not tried: a follower that answers a term check without waking its loop, leases in place of term checks, which would need clocks, and a scope's close that does not wake the client's loop.

## Where a read's time goes

Workload C, with four cores of a shared Xeon for the servers and four for YCSB. Medians of four turns of a second, and Hazelcast ran afterwards.

| | thousands a second | the client's cores | the servers' |
|---|--:|--:|--:|
| Driftwood, 512 threads | 172 | 3.9 | 1.5 |
| Hazelcast, 512 | 156 | 3.2 | 1.6 |
| Driftwood, 64 | 141 | 3.6 | 2.1 |
| Hazelcast, 64 | 97 | 2.1 | 1.5 |

**The client is the limit, and the nodes are mostly idle.** In a profile with 512 threads, parking and unparking were 47% of Driftwood's client, and 49% of Hazelcast's. Decoding the row was 13%, and the loops' own work 18%.
Twice Hazelcast's rate on full cores leaves a call half of Hazelcast's time, and a thread's sleep alone takes that. So no client whose platform threads sleep once a call can reach it there. Under the profiler Hazelcast was ahead, with 119,000 against 97,000.

These were switches in one process (`3c644e0b`, removed by the next commit):

| thousands a second | 64 threads | 512 |
|---|--:|--:|
| as it is | 141 | 172 |
| a tree of waiters for each loop, where only the first has one | 139 | 179 |
| yield up to 3 times before parking | 108 | 196 |
| up to 16 times | 107 | 187 |
| no linger | 132 | 169 |
| the trees, 3 yields and no linger | 84 | 129 |

The trees only move the cost to other threads. Yielding pays only where an answer comes within a round of the run queue, and a rule for that would be fitted to this benchmark. None was kept. Workloads that write were not profiled.
