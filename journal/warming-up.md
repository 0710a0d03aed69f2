# How soon a node is at full speed

**Decision.** Nodes run with `-XX:InlineSmallCode=1000` and `-XX:FreqInlineSize=100`. The two more than halve the JIT's work, though [the second costs 5% of the rate](#what-it-cost-once-warm).

**The problem.** In a profile taken half a minute after the start, the last tier of the JIT still had 41% of three crowded nodes' time. JFR's compilation events showed no one culprit. About 1,200 methods were compiled,
and the long paths, such as a turn's end or a frame's dispatch, went into caller after caller, with up to 11 KB of inlined code each time.

**Tried,** one run each, with three nodes and two planners on five cores of a busy machine, at 25,000 replans a second. These figures only steered.

| | seconds of a core for each node | finished after |
|---|--:|--:|
| the JVM's defaults, which are 325 and 2,500, with JFR recording | 12.2 | about 38 s |
| **100 and 1,000** | 5.1 | 24 s |
| 60 and 600, with `MaxInlineLevel=9` and `LoopOptsCount=8` | 4.4 | 24 s |

The third saves little more, and its loops took 3% longer. What the second costs once all is compiled was not measured by itself.

With two cores for each node on a quiet machine, a load of 80,000 replans a second then had a p99 under 10 ms by its third to sixth second, in four runs. The nodes had been up for some seconds more, while the orders
were loaded. So "within 10 s of the start" is not shown. A follower never runs a leader's code, so a restarted node is still cold when it takes its shard back.

## What it cost once warm

`ReplanCost 30` with four sets of options at once, a core each, on a shared Xeon. Times are ns for each replan, in the last round.

| `FreqInlineSize` | reading | applying: leader, follower | marking | seconds of C2 |
|---|--:|---|--:|--:|
| 100 | 4,287 | 3,308, 2,741 | 2,746 | 9.8 |
| 100, with `MaxInlineLevel=20` | 4,307 | 3,329, 2,769 | 2,752 | 10.0 |
| 180 | 4,251 | 3,148, 2,592 | 2,569 | 13.8 |
| **325, the JVM's own** | 4,239 | 3,044, 2,518 | 2,629 | 16.5 |

The gain is in proportion to the JIT's work, so there is no happy middle. To lift `InlineSmallCode` too gained about as little as runs differ.

Then four real nodes with 150,000 orders each, three times in turn, on a quiet EPYC of 32 cores. The second column also had `MaxInlineLevel=20`.

| | 100 | 325 |
|---|---|---|
| nodes' busy cores at 100,000 a second, 13 s into the load | 5.5, 5.4, 5.1 | 7.0, 6.5, 6.3 |
| p50 at 230,000, 21 to 31 s into it, in ms: the mean of five steps | 5.3, 5.3, 4.6 | 4.5, 4.4, 4.3 |
| thousands done of 420 | 384, 379, 400 | 409, 389, 420 |

**This is a real trade, and we took the rate** (`4fb5980c`), since a node runs for months and warms up once. The price is larger than that first row. The JIT gets only what followers leave of the second core.
With the logs in memory and 200,000 a second from the start, it filled that core for about 32 s. On the shared Xeon, which was overloaded for part of the run, it had used 19 s of a core after 48 and had not finished, against 9.5 s after 24 in an earlier build.
So **warm a bench up for 35 s,** and expect a node that restarts at the peak to be slow for longer. That was not timed both ways.

**It was then taken back.** With it, a node that was killed and restarted at 220,000 a second had not recovered 10 s later, in three runs of three, and the best step within 10 ms showed no gain. Those runs had no control, so the inlining is only a suspect.
But a failure at the peak matters more than 5% in an overload. The figures that were measured at `69d180b0` have the larger limit.

**A guess that was not worth testing:** that a failover is slow because paths which have never run throw compiled code away. `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` would compile those paths too, but made reading and applying 18 to 21% slower.
With both at 1, that was 1 to 3%. Neither was tried in a failover.
