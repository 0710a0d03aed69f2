# One, two or four shards led by each node

**Decision.** Each node leads one shard. Two cost 4 to 10% more CPU, and were no quicker. (A node with [several loops](node-loops.md) now leads one for each.)

**The problem.** More shards give the directory smaller pieces to place, and spread a dead node's load over more survivors. But
a node has one loop however many it leads, so they add no parallelism. They split its batches, and each has its own entries,
probes and slices of collection.

**Measured** on loopback with fsync, taking turns, while other work loaded the machine's other cores and its disk. The third
member was still lazy. The first three rows are `67b3d29`, and the rest `7090b93`. Every run is here.

```
./driftwood bench --plain --node-cores 0-7 --planner-cores 8-15 --planners 4 --rate 40000 --warm-up 12 --seconds 8 \
  --node-option=--shards-per-node=2
```

| replans/s, shards | p50 ms | p99 ms | median second's p99 | replans a server CPU-second | packets a replan |
|---|---|---|---|---|---|
| 40,000, one | 5.6 / 6.4 | 19.6 / 20.5 | 19.7 / 18.7 | 8,727 / 8,907 | 5.1 / 4.6 |
| 40,000, two | 5.4 / 4.5 | 19.7 / 13.8 | 16.9 / 12.1 | 8,089 / 8,102 | 5.7 / 6.2 |
| 40,000, four | 8.7 / 5.9 | 34.8 / 68.5 | 20.1 / 19.0 | 8,138 / 7,258 | 4.8 / 5.6 |
| 40,000, one | 4.1 | 11.4 | 11.6 | 8,140 | 6.7 |
| 40,000, two | 4.5 | 15.1 | 13.5 | 7,816 | 6.5 |
| 70,000, one | 5.2 | 15.6 | 14.5 | 13,519 | 4.0 |
| 70,000, two | 5.8 | 20.3 | 19.9 | 12,849 | 3.9 |

In latency, one against two is within the noise: two was ahead on the first commit and behind on the second, and other runs
with one shard ranged from 13.4 to 16.9 ms at p99 at the lower rate. Two cost 4 to 10% more server CPU in every pair. Four had
the worst p99 in both its runs, though its median second was no worse, and its collector took 0.14 of a core on each node
against 0.05 to 0.06.

**Chosen: one**, which was the default. What more shards gain after a node's death was not measured. The option stays, for a
cluster that is expected to grow, or whose shards would be too large.
