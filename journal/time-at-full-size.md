# Where the time goes at full size

**The whole rate is now done, and 143 of 84 million replans failed** in ten cycles with 2 billion objects on 400 nodes. The p99 was about the network's floor, and a cycle took 9 s. The audit was right after a pause, the coordinator's death and a zone's restart.
**"No failed call" is still missed,** and so are the aims for processor time. Most of what fails now is at a shard whose leader's machine has just lost two thirds of its time.

**Decision.** Work on the tail, since the typical machine mostly waits. [Slow shards](slow-shards.md), [packets](scarce-packets.md), [the mark](the-marks-tail.md), [planners](planner-among-shards.md) and [the audit](audit-in-pieces.md) each have their changes' own gains.
A starved node has since come to [lose its lead sooner](bugs/starved-leader-refuses-calls.md).

## The table at `1e33c68d`

This is one run, of 250 core-hours. [clusters.md](../results/clusters.md#the-latest-run-at-full-size) has the commands. The figures are of its 101 s at the full rate, with cycles back to back.

**These machines were better than the run before's,** whose floor had a p99 of 490 ms, so not all of the difference is ours. Their hosts took 9% of the mean machine's time. Each planner was also held to one loop, where it could have two before.

| | at `e7596f0b` | now | the aim | the limit |
|---|--:|--:|--:|--:|
| replans that failed | 0.6% | **0.0002%** | under 0.05% | |
| those of planners that were not starved | not counted | **all 143** | none | |
| a typical replan, ms | 126 | 80 | | 69 and 77 |
| the 99th percentile, with failures as the slowest | 1,496 | 293 | | 249 and 331 |
| that, over the floor's | about 3 | 0.9 to 1.2 | 1.5 | |
| a cycle, s | 17 to 40 | 8.2 to 11.3, and 8.9 in the median | 10 | about 3 |
| a node's cores at 100,000 a second | 0.35 | **0.36** | 0.15 | |
| a planner's at 833,000 | 0.54 | **0.40** | 0.3 | |

The limits are counted as [below](#the-table-of-the-third-run), on these machines. The floor's percentiles are now of all replans together, as the bench's are. The median planner's, which the earlier runs may have used, had a p99 of 208 and 262.

| mean ms | waiting to begin | in the planner | queued for credit | the order's read | other reads | waiting for blanks | the commit |
|---|--:|--:|--:|--:|--:|--:|--:|
| every replan | 1 | 1 | 2 | 27 | 21 | 0.05 | 35 |
| the slowest 1% of those done | 10 | 11 | 53 | 79 | 76 | 1.4 | 117 |

On the median leader a read takes 0.6 ms and a commit 6. The rest is the way there and back. A frame that somebody waits for spends 5.6 ms in line at each node that sends it.

| seconds until | half had finished | 90% | the last | the stage, at worst |
|---|--:|--:|--:|--:|
| barriers are on (shards) | 0.10 | 0.14 | 0.23 | 0.3 |
| roots are reported (programs) | 0.26 | 0.30 | 0.43 | 0.6 |
| tracing has begun (shards) | 0.11 | 0.15 | 0.24 | 0.3 |
| the mark is over (shards) | 5.5 | 6.2 | 6.5, and 6.9 with its test | 9.8 |
| the sweep is over (shards) | 0.35 | 0.42 | 0.85 | 1.8 |
| loading (by orders) | 47 | 78 | 89 | |
| the audit (by orders) | 47 | 76 | 85 | |

The first five are medians of ten cycles.

| share of its 4 cores | a machine of two nodes | of two planners | share of the time | a node's loop | a planner's |
|---|--:|--:|---|--:|--:|
| computing, in our processes | 19% | 17% | running | 41% | 39% |
| their system calls | 9% | 4% | ready, and waiting for a core | 22% | 9% |
| the tunnel, and the rest of the kernel | 29% | 20% | asleep | 37% | 52% |
| taken by the host | 9% | 8% | with a sync under way, for which no thread waits | 40% | |
| idle | 34% | 51% | | | |

A node sent 4,280 packets and 15 MB a second, and the busiest relay passed on three times the mean's frames.

**Why the last were last.** The mark has little tail left. In two cycles the last shards had changed their leader, and in one a tenth of the shards were still at work after 9 s, for a reason that I did not find.
No node had over 3% of the slowest replans. Fourteen planners were starved, for 158 s in all, and none of them failed a call.

| when | calls that failed | what the logs and machines show |
|---|--:|---|
| 10 s at 100,000 a second | 12 | Refused at two shards. Not traced |
| the warm-up at the full rate | 27 | Shard 285's leader lost 65% of its time, and gave up the lead in that second |
| the ten cycles | 143 | 142 were one planner's, in one second, on a machine that was not starved. Not traced |
| a node paused for 10 s | 0 | |
| the coordinator killed | 0 | |
| 11 s later, for 4 s | 1,431 | Shard 257's leader lost 76% of its time. It was marked slow 12 s after the new coordinator began |
| a zone of 132 nodes restarted | 812 | From 12 to 20 s after the stop, while they caught up. Not traced. The run before failed over 745,000 |
| a minute later, for 5 s | 4,893 | A restarted node, which had led again for 26 s, lost 71% of its time, and was marked slow near the end. That its shard failed these is inferred |

### What stands in the way

- **Failed calls.** A leader that loses two thirds of its time can't do its shard's work, and keeps the lead for ten seconds or so. That was 6,350 of the run's 7,318 failures.
- **A node's cores.** At 100,000 a second its loop takes 0.27 of a core for 2,720 packets, and the JIT was still taking 0.04. The simulator had promised 1,930 packets. About 1,060 are replies and replication that somebody waits for, and on these machines each waking is dear.
- **A planner's cores.** It takes 0.29 at an eighth of the rate. [A replan is dear at a low rate](planner-among-shards.md) among four nodes too, since the code runs cold.
- **1,000 nodes were not run.** Only the simulator shows a gain there.

### The three that were not traced

Each was tried once in the simulator, with 39 nodes, 12 planners and [the crowded run's costs](slow-shards.md#the-simulation), after the fix for starved leaders. **None failed a call, so they are still not explained.**

| | replans | the worst second's p99, ms |
|---|--:|--:|
| six planners each had a fault of up to 2 s: packets 150 or 400 ms late, a tunnel stopped for 0.7 or 1.5 s, a pause of 0.9 s, or a fifth of its time | 73,000 | 2,551 |
| an eighth of the rate, for 40 s, on shared hosts | 40,000 | 1,830 |
| a zone restarted, on shared hosts | 202,000 | 2,127 |

So a starved host's stalls alone bring waits near to the 2 s at which a lone queue is refused, at any load. The simulator has no cold JVMs, and its logs are short.
The bench now counts every failure by second, reason, shard and planner, beside the shard's leader, so the next run will say. That run also gave planners a fixed lease of two minutes, where the default may end after 30 s. Only its auditors have that now.

### On 100 nodes, in turn

Both builds ran on the same 66 machines, with 210 million objects and 208,300 replans a second. The new one lacked the last change to shedding. It took 57 core-hours, and each figure is of one run.

| | p50 / p99, ms | failed | a node's cores, packets and MB a second | a planner's cores | cycles, s |
|---|---|---|---|--:|---|
| `228e13b8`, before, 50 s | 49 / 224 | 1,553, all but 6 a starved planner's | 0.59; 5,460; 16.6 | 0.44 | 2.9 to 4.5 |
| `cb4751c2`, 75 s | 46 / 175 | 24, and no planner was starved | 0.57; 4,550; 14.3 | 0.38 | 2.7 to 4.7 |
| the floor, twice | 37 / 149 and 37 / 145 | | | | |

So at that size the gain was small. But every failure was a refusal by the shedder, and so were the 6,000 of a zone's restart, in which those done took under 3 s. That led to [its rule for a slow spell](slow-shards.md).
A mistake in my script cut the old build's first run short, and the new one's audit, and put the zone's restart in a warm-up.

## The table of the third run

All from here on is of earlier builds. Then the whole rate was missed by 0.6%, and the p99 was 2.4 to 3.2 times the floor's.

This is the third run, at `ac11387b`, in its 290 s at the full rate with cycles back to back. [clusters.md](../results/clusters.md#three-more-runs-at-full-size) has the command. That build had [`fallocate` for new segments](unwritten-segments.md), which has since been taken out. Each run was made once, on other machines.

| | took | the limit | how the limit was counted |
|---|--:|--:|---|
| a typical replan | 116 ms | 88 to 92 | A program that sends only a replan's packets, on the same machines straight afterwards, twice for 6 s. It has no collector, hand-offs or deadline |
| the 99th percentile | 1,780 ms, and 0.6% failed | 560 to 745 | the same |
| a cycle | 18 to 58 s, and 23 in the median | about 3 | By arithmetic: 2 s of a loop's slices, 27 MB of marks from each shard beside them, and ten exchanges of 0.1 s |

| mean ms | waiting to begin | in the planner | queued for credit | the order's read | other reads | waiting for blanks | the commit |
|---|--:|--:|--:|--:|--:|--:|--:|
| every replan | 2 | 2 | 11 | 40 | 31 | 8 | 58 |
| the slowest 1% of those done | 9 | 17 | 552 | 152 | 148 | 615 | 261 |

On the median leader a read takes 1.2 ms and a commit 15. The rest is the way there and back through a relay, with a wait for a turn to send, and for a core, at each hop.

| seconds until | half had finished | 90% | the last | the last, at worst |
|---|--:|--:|--:|--:|
| barriers are on (shards) | 0.1 | 0.2 | 0.5 | 1.8 |
| roots are reported (programs) | 0.8 | 1.0 | 1.9 | 9.2 |
| tracing has begun (shards) | 0.1 | 0.2 | 0.6 | 1.5 |
| **the mark is over** (shards) | 10.8 | 11.5 | **17.5** | 36.9 |
| the sweep is over (shards) | 0.8 | 1.1 | 2.5 | 28.8 |
| loading (by orders, not machines) | 69 | 113 | 165 | |
| the audit (by orders) | 177 | 365 | 580 | |

The first five are medians of ten cycles, from the coordinator's log. The tenth ended just after the step, and three before them were given up in the warm-up, for shards that seemed silent. A shard's mark is not over until the slowest has acknowledged it: in the first two runs the median shard had sent nearly all its marks in 5 s.

| the mean machine of two nodes | share of its 4 cores | a node's loop | share of the time |
|---|--:|---|--:|
| computing, in the nodes | 18% | running | 43% |
| their system calls, for sockets and the log | 10% | ready, and waiting for a core | 28% |
| the network's tunnel, and the rest of the kernel | 29% | asleep | 29% |
| taken by the host | 14% | with a sync under way, for which no thread waits | 38% |
| idle | 28% | | |

A planner takes 0.54 of a core, and the median one's loop waits for a core 18% of the time. These are from `/proc` and the metrics, over the whole step.

**Why the last were last.**
- **Slower machines.** The hosts took 10% of the median machine, and 50 to 67% of the worst five of the nodes'. A commit took 100 to 180 ms on the worst, and its two shards, 50 and 212, were among the last in most cycles. The last to report were usually the same two programs.
- One machine had commits of 4 to 6 s for 20 s, with no idle time and 366 segments resent a second. That was the sweep of 28.8 s. I don't know what set it off.
- **The misses.** Two planners had a fifth of them, and the median planner missed 0.24%. They come in spells, often as a mark begins. I looked for a correlation with the time taken from the worst machine and found none, since that was always about two thirds.
- **More work.** In the first run, the last to mark were shards whose leader had changed, and so had begun again. One shard in the third received 3.2 times the median's marks.

## The three runs

| | cores for two nodes | failed | p50 ms | the floor's p50 / p99 | cycles, s | waiting for blanks: all; slowest 1% | worst wait in line, ms |
|---|--:|--:|--:|---|---|---|--:|
| `d7dac97a`, 100 s | 3 | 3 to 5% | 130 | 90 / 326 and 107 / 794 | 48; one given up after 57 | 77; 2,429 | 283 |
| `65f45e34`, 85 s | 4 | 1.0% | 132 | 85 / 292 | 14 to 30 | 16; 1,102 | 256 |
| `ac11387b`, 290 s | 4 | 0.6% | 116 | 90 / 650 | 18 to 58 | 8; 615 | 51 |

The waits for blanks are of a whole step, and the first is of the step before. The waits in line are the worst node's mean, in the background line. The machines differed, so no row shows what one change gained.
The runs took 165, 250 and 480 core-hours. The first two were stopped early, with no audit. In the second, 1,250,000 a second were offered for 10 s during a mark, and 1,185,000 were done.

| fault, in the third run | calls that failed | in | at the quiet rate there would have been |
|---|--:|--:|--:|
| a node paused for 10 s | 5,100 | 17 s | 89,000 |
| the coordinator killed | 131,000, and the cycle | 20 s | 105,000 |
| a backup | 55,000 | 36 s | 190,000 |
| **a zone of 132 nodes restarted** | **2,180,000,** and more afterwards | 37 s | 195,000 |

Only the zone stands out from the noise. `safe-to-stop` refused it for 30 s, and agreed at the next try. **The backup was not finished:** it copied 1.4 GiB of 175 in 35 s, and no machine there could have held it.

## What was changed

- **Pools of blanks.** A planner takes on a new shard every five seconds. Its pool doubled once in a round trip, and every 250 ms all who waited sent leases of their own, behind the refill, through a few requests' worth of credit.
  Now a pool doubles as it is used, and a commit waits for a quarter of its time. The simulated planners never change shards, which is why this was not seen.
- **Shedding.** One slow shard put the whole program into its strict state, where a queue of 100 ms anywhere refuses work. Now, while the shards with queues get under an eighth of the requests, work may wait there for a quarter of its deadline.
  With half, an overloaded shard had refused nothing after 4 s.
- **Handing back.** A node that had been found slow got its shard back 30 s later, and the mark then waited for it to scan again. Eight did so in one mark.
- **Ticks** took 14% of a planner among 400 shards, and now come less often there. That was not timed by itself.
- [Slow loops lost their budget of packets](slow-machines-routes.md), and a cycle gave up after 2 s of silence. A planner's route changes fell from 106 a second to 16.

The first two were simulated on 40 nodes and 12 planners that changed shards, with 7% of all processes stalled for most of 4 s at a time. The share of calls that failed, in one run of 8 s for each:

| seed | before | pools | and shedding, at half of the deadline |
|---|--:|--:|--:|
| 1 | 0.07% | 0 | not run |
| 2 | 2.19% | 1.16% | 0.48% |
| 3 | 0 | not run | **0.53%** |

The stalls differed between builds, and stalled planners were truly overloaded, so this shows little. `BlanksTest`, `LoadShedderTest` and `CrowdedMachinesTest` hold the rules.
**The rule for shedding has no gain shown by itself.** With one of 24 nodes overloaded for 1.2 to 2 s, as many calls were refused with it as without, and a node that only stalls had none refused either way.

**Tried or weighed, and left.** On five machines, a core for each loop cut its wait for one from 45% to 30%, and the median by a tenth at most. Taking the lead from a slow node sooner than 10 s would also move it in short spells, which `SlowNodeTest` forbids.
A mark takes 38% of the loop for its first 4 s. To spread that out would lengthen the slow machines' marks, which already end the cycle.

**Wrong guesses.** That the earlier refusals came from one hot order: they were worse at full size. That credit was too tight on a slow way: simulated with even stalls, nothing was refused.

## What stands in the way

Most of a node's work at this size does not depend on the load. It sent 4,300 packets a second at 100,000 replans and 5,000 at 833,000, and took 0.35 of a core against 0.57. So a machine with a third of its time left is full at any rate, and taking its lead away
helps only for the 30 s until it is given back. In the profile of a node, sending and receiving take 13%, submitting writes 5, relaying 7, and looking through the outbox's queues 6. Applying and reading take 14.

Such a node now [sends fewer packets, and is kept from leading for longer](swamped-machines.md).

## The last run

It ran once, at `e7596f0b`, and took 620 core-hours, half of them for an audit that **did not finish.** Its machines were other ones, and no better: the floor's median was about 100 ms, and its p99 about 490.

| at 833,000 a second | the third run | the last |
|---|--:|--:|
| done; failed | 827,846; 0.6% | 827,729; 0.6% |
| p50; p99, ms | 116; 1,780 | 126; 1,496 |
| over the floor's | 1.3; 2.4 to 3.2 | 1.25; about 3, against an aim of 1.5 |
| cycles in the step; their lengths, s | 9; 18 to 58 | 10; 17 to 40, against an aim of 20 |
| the worst leader's mean commit in any window of 6 or 8 s | 8.2 s | 0.63 s |
| failed with a paused node; a killed coordinator | 5,100; 131,000 | 6,200; 16,200 |
| failed in a zone's restart | 2,180,000, and more afterwards | 330,000, and over 415,000 afterwards |

**The misses have moved from the nodes to the planners.** Over 35 windows of 8 s, their correlation with the worst leader's commits is 0.06, and with the time that the host took from the worst planner's machine 0.79.
The ten windows in which that was over 63% have three fifths of the misses. A planner needs about a core, with its share of the tunnel, and three were then left 1.7 among them. I did not count the misses for each planner.
That leaves two fifths, of which some coincide with a slow leader that had yet to be marked. In the next step, the 100 s before the zone's restart failed 0.07%, with two faults in them.

**What stands in the way:**
- A program that is given half of the time that it needs must refuse work. Only machines whose hosts leave them their cores can show whether the rest is done.
- The misses after the zone's restart came in two seconds, as a mark ended. That is when all the restarted nodes are handed their shards back, with cold JVMs. I did not confirm that from the logs. They should go back a few at a time.
- The bench's audit gives each planner a fixed share, and says nothing until the last has finished. It should hand out small pieces, and report as it goes.

## The simulated table, at the end

At `e7596f0b` [every row](../results/simulated-latency.csv) is met, in one stretch of under a second each. The warm-ups before three of them were not: their p99s were 12, 41 and 22 ms. In [six new seeds](../results/simulated-restarts.csv) of restarts no shard passed 78%.

## The questions for machines

### The first

It is written before any is borrowed. **With 2 billion objects on 400 nodes, at 833,000 replans a second, where does a replan's time go, and a cycle's, and which machines are last?**

[The last run](relays-through-stalls.md#the-answer-routes-hold-and-992-of-the-rate-is-done) had a heap so small that one order got 1.4% of all replans, and its cycles were all tail. So what is left of its refusals and its slow marks
can only be told apart from those two accidents at full size. One machine can't hold that heap, and the simulator has neither tunnels nor hosts that take the processor away.

The cluster is [the earlier one](../results/clusters.md#the-full-size), of 778 cores, which is the least that has held the heap. Every machine records its processor times, and every node its metrics, each two seconds.
The coordinator logs whom each stage of a cycle waits for. If the quiet stretch is clean, the faults and the audit follow. The commands are first tried on five machines.

### The second

It too is written first. The first run was stopped at 96% of the rate, and three causes were mended. **Is the whole rate now done, and what do the faults cost?** Its machines were short of cores, since the network's tunnel takes over one of each machine's three.
So these have four, which with two nodes on each is what the target assumes. A few nodes and planners are profiled, because a replan cost them over five times what it does among four nodes.

### The third

It too is written first. In the second run the misses were on machines whose hosts took over half of their time, and their nodes waited up to 3 s in line for a packet. That [has been mended](slow-machines-routes.md), and a cycle now waits for a silent shard.
**Is the whole rate done for ten cycles, and is the audit right after the faults?** The machines are as in the second run.

### The fourth

It too is written first. **Do the promises hold on 1,000 nodes?** This design has never run on so many. One machine can hold neither their memory nor their million connections, and it can't lose its power.
Five nodes share each of 200 machines of 4 cores, since the tunnel of one machine can't carry more nodes' packets. They get a light load and its audit, and then torture while machines are paused and lose their power.

### The fifth

It too is written first. The third run's misses came in spells, in each of which one starved machine was swamped by the others' pings. That is mended in the simulator, and slow machines should now lose their leads.
**Is the whole rate now done at full size, on the code that is to be released?** The machines, steps and faults are the third run's, without the backup, which no machine there can hold.

### The sixth

It too is written first. Packets, blanks, shedding and marks have been changed on the simulator's word, which has no tunnel. **Do those changes gain on real machines, and does any harm?**
The smallest cluster that has relay groups and scarce packets is of 100 nodes, on 50 machines of 4 cores, with 30 planners on 15 more. The old build and the new run on it in turn.

### The seventh

It too is written first. **Is the whole rate now done at full size with no failed call from a planner that was not starved, what do the three faults cost, and is the audit right after them?** The machines are as in the last run.
