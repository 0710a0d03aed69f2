# How soon a node is at full speed

**Decision.** Nodes run with `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000`, which more than halves the JIT's work.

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
