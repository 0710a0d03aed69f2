# What a commit waits for

**Decision.** Change nothing in how entries are sent or synced for the sake of latency. Inside the nodes a commit takes 0.55 to 0.85 ms, of which two syncs of the follower's disk are most.

**The problem.** The bench charged [70% of a replan's time](peak-rate.md#what-is-left) to the commit: 3 to 5.5 ms at the peak. We suspected hand-offs between threads, long turns and pacing.

**How we knew.** A scratch build timed each stage on three nodes of two cores, at 110,000 replans a second. That is about as much for each node as 140,000 on four. Means over 4 s, on two of the nodes:

| | µs |
|---|---|
| from the leader's append to its commit | 710 to 790 |
| from a follower's append to its acknowledgement | 630 to 670 |
| one sync | 290 to 310 |
| waking the log's thread; the loop's hearing that it is done | 31 to 35; 43 to 64 |
| a turn of the loop | 49 to 71 |

An entry waits for the sync that is under way, and then for its own. So the bench's 3 to 5.5 ms were not reproduced inside a node. That stage holds two commits in a row, and the time until the planner
reads each answer. We had too few quiet cores to load four nodes to their peak, so what a node's turns add there is not known.

**The nodes share one disk, and it does one thing at a time.** Plain writers of 32 KB, with `O_DIRECT` and `O_DSYNC`:

| writers | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| median, µs | 134 | 208 | 319 | 462 |

## Options

| | | |
|---|---|---|
| Two writes in flight | By that table each would take nearly half as long again, and recovery could no longer tell damage from a tear so simply (S1). | Not built. |
| The log's thread takes the next batch itself | It saves at most the 80 µs of hand-offs, and makes more syncs on the same disk. | Not built. |
| Space entries by a half to a quarter of the commit's time (`1d0c9930`) | A leader makes three entries for each sync of a follower, and sending is a third of its loop. The loop's time fell by 4 to 8% at 20,000/s, where p50 rose by 0.1 to 0.2 ms, and by 2 to 4% at 100,000. | Too little: a busier loop batches by itself. |
| Poll for 100 µs before sleeping (not kept) | At 100,000/s the loop hardly ever sleeps. p50 was 2.1 to 2.8 ms, against 2.1 to 3.8. | Within the noise. |

The last two took turns with the plain build, a second at a time.

**Replication's own code is cheap.** In a profile of the loop, system calls took 43%, most of that sending and waking others. `Progress.sendEntries` took 1.9%, and `DurableReplies` 0.9.
