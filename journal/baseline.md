# The baseline

**Decision.** Measure all tuning against the first commit that did the whole job. At 10,000 replans a second its p99 was 36
to 58 ms.

The first commit that did the whole job is **`7a6a2c7`**, tagged `baseline`. It builds a plan in steps, runs each replan
on a virtual thread, applies everything on the node's one loop, and fetches objects from memory one at a time.

```
./driftwood bench --plain --node-cores 0-7 --planner-cores 8-15 --rate 10000 --warm-up 15 --seconds 10
```

Three runs on a 32-core AMD EPYC virtual machine that ran nothing else: 4 nodes, 4 planners, 1 million orders.

| replans/s | p50 ms | p99 ms | p99.9 ms | a server CPU-second | a client CPU-second | packets each | longest slice ms |
|---|---|---|---|---|---|---|---|
| 10,029 | 8.1 | 42 | 76 | 2,518 | 3,201 | 12.3 | 22 |
| 10,054 | 8.0 | 36 | 45 | 2,478 | 3,134 | 12.3 | 24 |
| 10,023 | 8.4 | 58 | 80 | 2,414 | 3,032 | 11.8 | 12 |

Every answer was right, and the heap drained exactly. **It does not qualify at this rate**, and its search for a rate
that does was not run. These figures were taken after the tuning, by checking the commit out again, because no quiet
machine was at hand when it was tagged. Its longest slice counts from the nodes' start, so it includes loading.
