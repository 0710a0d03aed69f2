# Several loops in a node

**Decision.** A node runs a loop with shards for every two cores, each with a log of its own, behind the main loop's connections. So **a node of two cores still has one loop**, and
still lends its followers to a second thread. Three nodes of 8 cores did 360,000 replans a second where three of 2 did 143,000. That is 2.5 times, in one run each, and misses the aim of 3.

**The problem.** One thread owned all of a node's state, so a node could use about a core and a half. Eight nodes on eight cores had done 1.4 to 1.6 times as much as four.

## The design, and what was weighed on paper

| question | chosen | not chosen, and why |
|---|---|---|
| What is a loop to the cluster? | Nothing: a node has one id, incarnation and heartbeat | A node of its own is the least work, but every command and status would show them |
| Which log has a group? | The one that it is found in. A new one goes by its number | By number alone, a change of cores would mean copying between logs, and a lost count of logs would misplace data |
| Where are the files? | In one directory, with endings such as `@2` | With a directory each, seals, restores and setting aside would all have to walk a tree |
| A log that is missing or old | Needs nothing new, since recovery judges each group's copy by itself | |
| A log from before a salvage | Each further log names its cluster | Without that it would pass for an old log, though its terms have been used again |
| The `disk` setting | Parts that follow each log's state, given up before they are granted | With equal parts, one large shard could use only a fraction of the disk |
| Heartbeats | Made from views that the loops post at each tick | To ask them would let one stalled loop silence the node |
| How many shards? | One for each loop of the smallest node, up to 64 in all | By the coordinator's own cores, one large machine would give every small one eight, for good |

## Measured

All runs are `./driftwood bench --plain`, on a 32-core VM that ran nothing else, in steps of 3 or 4 s. There were few runs for each design, and the host's other tenants disturbed some, so these
chose a default and are no benchmark. The rest of the data path changed between the tables, so compare only within one. Cells are p50 / p99 in ms, or the thousands done where calls were missed.

**First,** with 7 planners on a core each. They were still compiling, so only the most that was done in any step is given. The runs on 2 cores were made two at a time, and the second of each pair
was always the slower, so its cores may have been.

| nodes × cores | loops | most done | |
|---|---|--:|---|
| 4 × 2, on disk | one, lending | 191 | |
| | one | 128 | second of its pair |
| | two, both with shards | 206 | |
| | a main loop, and one with all the shards | 88 | second of its pair |
| 3 × 2, in memory | one, lending | 143 | |
| | a main loop, and one with all the shards | 70 | second of its pair |
| 3 × 8, in memory | main and 2 | 286 | 10.2 / 33 at 220 |
| | **main and 4** | 355 | 5.5 / 31 at 220 |
| | main and 7 | 360 | 7.0 / 54 at 220 |

The last two were limited by the planners, which used 7.6 of their 8 cores or more. Only the rows that say so had lending, which the default keeps at every size.

**Second,** on 4 nodes of 2 cores, on disk, with 4 planners, one run at a time.

| thousands offered | 80 | 130 | 180 | 230 | 290 |
|---|---|---|---|---|--:|
| **one loop, lending** | 2.9 / 6.3 | 3.8 / 12 | 6.7 / 21 | 8.7 / 34 | 215 |
| | 2.7 / 6.3 | 3.8 / 9.7 | 6.2 / 37 | 9.4 / 69 | 184 |
| two loops, shared connections | 4.0 / 11 | 4.8 / 13 | 7.3 / 37 | 15 / 105 | 240 |
| | 4.3 / 12 | 7.2 / 23 | 8.7 / 32 | 12 / 88 | 247 |
| a main loop and two more | 4.5 / 13 | 9.4 / 47 | 8.9 / 28 | 16 / 55 | 213 |
| 8 nodes of one core | 4.1 / 49 | 4.6 / 22 | 4.4 / 15 | 6.5 / 178 | 261 |

Eight nodes had by far the best medians under load. We took that to be the price of waiting for the main loop, and built **a connection for each loop** (`caa9bd78`): a hello names a loop, the main loop hands
over the socket, and a link picks a connection by each frame's group.

**Third,** the same way, with those connections.

| thousands offered | 80 | 160 | 220 | 280 | 360 |
|---|---|---|---|---|--:|
| **one loop, lending** | 2.5 / 5.9 | 3.2 / 14 | 4.1 / 16 | 4.1 / 15 | 332 |
| the same, while the host took up to 0.9 s of each step | 3.5 / 11 | 6.1 / 90 | 159 | 203 | 179 |
| two loops, lending | 3.5 / 14 | 7.3 / 40 | 176 | 194 | 213 |
| | 3.9 / 18 | 7.1 / 41 | 210 | 218 | 201 |
| two loops | 3.5 / 10 | 10 / 82 | 205 | 215 | 214 |

On 3 × 8 cores, with six loops, they gave 3.5 / 12 at 100,000, and then did only 139,000 of 300,000, in a disturbed run. Each of the 4 planners' single loops then had 15 busy connections in place of 3, and a replan took 0.73 packets,
against 0.2 when shared. That is the likely cause, but it was not profiled. The connections had won nowhere, so `4e121290` removed them. They may be worth another try with planners of several loops.

**Why two loops lose on two cores** is not proved either. Twice the shards and logs meant two to three times the syncs, and both cores were nearly full at 80,000 replans a second (7.5 of 8, against 4.9). So the disk's
threads, the JIT and the JVM's collector always displace a loop.

**In a large cluster,** shared connections cost few packets. Simulated at 100 nodes, a replan took 19.4 with two loops and 19.0 with one, and p99 was 9.6 ms against 8.4 (one seed).

## Wrong guesses

- *Followers that only copy need no second thread.* Applying for them is still 7 to 15% of a node's time, and lending moves that to the other core without splitting any batch.
- *The sockets are about half of the work, so two loops should be a pipeline.* With the new commit, the main loop had a fifth of it.
- *Each loop can have a fixed part of the memory budget.* One seed in 200 then never finished a cycle, with a tiny budget and a program's calls timing out. Now each loop counts its own use, and reads the others'.
- *A buffer for each batch of frames will do, with a few spares.* They grew again and again, and made 36 of 54 MB/s of garbage. Batches are now ranges of shared chunks.

## What is left

- Nothing moves a member between loops, and once leaders have moved, placement does not even them out among a node's loops.
- Each loop sends copies at the node's whole rate, and has its own cache of entries.
- A shard reaches another on the same node through the node's connection to itself.
- Torture has had two short runs with `--loops 2` (seed 1, four nodes on five cores), the first with the connections that were removed. No answer was wrong in 710,000 calls, but **both failed promise 7**: three calls were refused after
  2.0 to 2.1 s around a pause, which came while the JVMs were cold and the usual p99 was 214 and 671 ms. In the second, the paused node's shards had new leaders within 0.5 s. The same seed failed the same way with one loop, so the loops are
  probably not the cause. Such waits were [traced later](quiet-torture.md), to a queue that forms before the pause.
