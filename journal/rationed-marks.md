# The ration of short batches of marks

**Decision.** A leader sends a batch that is not full every 0.5 ms, however many shards there are.

**The problem.** A cycle over a small heap took 0.16, 0.56, 2.1 and 10.1 s on 100, 200, 400 and 1,000 simulated nodes. A leader has a short batch for nearly every shard, and the gap between two also grew with the shards.

`CycleLength`, among the simulator's test classes, takes the nodes and the replans a second for each. These are simulated times, of one seed. 1,000 nodes need a Java heap of 40 GB, and about 20 minutes.

| | a gap that grows | a fixed gap (`507c9ddc`) | and one ration for all that share a first hop (`b5248834`) |
|---|---|---|---|
| 200 nodes, idle | 459 ms | 235 | 235 |
| 200 nodes, at 2,083 replans a second each | 661 | 421 | 421 |
| p50 / p99 during that mark | 5.7 / 9.8 | 6.4 / 11.1 | the same |
| 1,000 nodes, idle | not run again | not run | 863 |

The third column was the plan: ration packets, so that a relay group's frames go together. At 200 nodes it changed no figure at all, presumably since nodes send to each other directly there. So it was removed.
The one run of 1,000 nodes still had it. An idle cluster should not use relay groups either, but that was not checked.

**The price** is about a tenth more latency while the tail of a mark lasts, which is now less long. It will be more at 400 nodes, where the ration is four times what it was. That was not measured.
