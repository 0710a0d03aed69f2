# Where the time goes at full size

## The question for machines

It is written before any is borrowed. **With 2 billion objects on 400 nodes, at 833,000 replans a second, where does a replan's time go, and a cycle's, and which machines are last?**

[The last run](relays-through-stalls.md#the-answer-routes-hold-and-992-of-the-rate-is-done) had a heap so small that one order got 1.4% of all replans, and its cycles were all tail. So what is left of its refusals and its slow marks
can only be told apart from those two accidents at full size. One machine can't hold that heap, and the simulator has neither tunnels nor hosts that take the processor away.

The cluster is [the earlier one](../results/clusters.md#the-full-size), of 778 cores, which is the least that has held the heap. Every machine records its processor times, and every node its metrics, each two seconds.
The coordinator logs whom each stage of a cycle waits for. If the quiet stretch is clean, the faults and the audit follow. The commands are first tried on five machines.

## The second question

It too is written first. The first run was stopped at 96% of the rate, and three causes were mended. **Is the whole rate now done, and what do the faults cost?** Its machines were short of cores, since the network's tunnel takes over one of each machine's three.
So these have four, which with two nodes on each is what the target assumes. A few nodes and planners are profiled, because a replan cost them over five times what it does among four nodes.

## The third question

It too is written first. In the second run the misses were on machines whose hosts took over half of their time, and their nodes waited up to 3 s in line for a packet. That [has been mended](slow-machines-routes.md), and a cycle now waits for a silent shard.
**Is the whole rate done for ten cycles, and is the audit right after the faults?** The machines are as in the second run.
