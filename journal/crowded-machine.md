# Many nodes on one machine

**Decision.** A local cluster of over 16 nodes, with less than half a core for each, runs its nodes under `nice` and without the JVM's optimizing compiler.

**The problem.** 100 nodes on 32 cores, at only 10,000 replans a second, missed calls for their first 40 s.

These runs only steered. They had 18 nodes and one planner on four cores of a busy machine, at 1,250 replans a second with no warm-up.

| | missed | p99 in ms |
|---|--:|--:|
| as it was | 1,855, over 12 s | |
| only the quick compiler | 0 | 389 |
| and the serial collector | 493, over 3 s | |
| the quick compiler and `nice`, twice | 0, 0 | 752, 951 |

The refusals that were shown named the planner's own loop. It is cold too, talks to every node, and had no more of the cores than one of them. `nice` gives it more, at the price of slower nodes.
With one or two runs of each, it is not certain that it is needed.

## A hundred nodes

**They still miss replans in their first six seconds.** Three runs at `88129370`, on 32 cores with nothing else, missed 10,009, 964 and 1,232 of 200,000, with medians of 342, 95 and 216 ms. No answer was wrong.

`./driftwood bench --plain --nodes 100 --zipf 0.8 --orders-per-node 2000 --rate 10000 --warm-up 0 --seconds 20 --node-memory 300m`
