# Marks: saved in the log, or only in memory

**Decision.** Marks go in the replicated log. That cost nothing that we could measure, and without it any failover would
waste a whole cycle.

**The problem.** A shard acknowledges the marks that reach it, and the sender then forgets them. If its leader dies, the next
must either have them or give up the cycle.

- **In the log.** A new mark is a 4-byte slot in a SEED record, and the acknowledgement waits for the commit. Tracing does not
  wait. A new leader traces again from the seeds, and the other shards keep their work.
- **In memory** (`2a9b32f`, undone by the next commit). Nothing is logged, and the acknowledgement goes at once. A new leader that
  finds a mark open gives the cycle up. The barrier's seeds and `owed` were left as they are. It passed 100 simulator seeds.

**Measured**, both built on `67b3d29`, on loopback with fsync, taking turns, while other work loaded the machine's other cores
and its disk. Each run spans only one or two cycles.

```
./driftwood bench --plain --node-cores 0-7 --planner-cores 8-15 --planners 4 --rate 40000 --warm-up 12 --seconds 8
```

| marks | p50 ms | p99 ms | median second's p99 | replans a server CPU-second | packets a replan |
|---|---|---|---|---|---|
| in the log | 5.6 / 6.4 / 4.5 | 19.6 / 20.5 / 14.6 | 19.7 / 18.7 / 12.6 | 8,727 / 8,907 / 8,655 | 5.1 / 4.6 / 5.6 |
| in memory | 7.7 / 5.6 / 4.5 | 24.9 / 25.6 / 12.1 | 22.7 / 21.0 / 12.2 | 9,503 / 8,471 / 8,781 | 4.1 / 4.9 / 5.8 |

The longest cycle took 0.95, 0.96 and 0.90 s with the log, and 0.94, 1.00 and 0.98 s without. A fourth run with the log, which
has no partner, gave a p99 of 15.4 ms. **All of these differences are within the noise.** Marks share entries and syncs with the
writes that are going on anyway, which is probably why they cost so little.

**What a failover costs** is reasoning, not measurement. With the log, one shard repeats its own tracing, and only a change of
leader between the verdict and the sweep loses that shard's sweep. In memory, any change of leader during a mark, even a planned
hand-over, wastes the work of every shard. With 400 nodes and a rolling restart, or one node that flaps, no cycle might finish.

**Chosen: the log.** Memory gained nothing that we could measure, and would let failovers starve the collector.
