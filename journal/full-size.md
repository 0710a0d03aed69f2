# Larchmont's load at full size

**The question,** written before any machine was borrowed. Does today's design carry 2 billion objects at 833,000 replans a second, on 400 nodes in three zones with 120 planners, for ten cycles and with a right audit?
Meanwhile a node is to be paused, the coordinator killed, and a zone restarted. The first design's p99 was 1,837 ms, and its cycles took 24 to 34 s. The aim is 200 ms and 10 s.

One machine can't say. Three copies of that heap are 500 GB before any garbage, and [the run on 100 machines](hundred-machines.md) had a fifteenth of it at most.

**The smallest cluster that answers it.** The numbers of nodes and planners are the question itself, so what is left to choose is how many share a machine. Each process takes about 0.4 of a core, and its packets
took twice that in the machine's tunnel. A machine of 2 cores for each would be 1,040 cores. It would also be over 256 machines, where that network makes its links on demand, and [once gave way](scale.md#400-nodes-on-520-machines-the-network-gave-way).
Four nodes to a machine is what the first design had, and its tunnel, which has one thread, may have been most of that p99.

So a smaller question comes first, which also only those machines can answer: how many processes' packets does one tunnel carry before its round trip grows? That takes 21 machines for a few minutes,
since a process among 400 nodes sends to about 20 relays. The run itself then gets the fewest cores that this allows.
