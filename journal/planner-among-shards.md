# What a planner spends among 400 shards

**Decision.** Shards that lend little are told of roots in rounds, a frame or a tick touches less of its session, and where packets are scarce a second loop needs a whole crowded second.
**The aim, 0.3 of a core at 6,940 replans a second, is missed:** on 100 real nodes a planner went from 0.42 to 0.37, with other changes beside these. What is left is mostly the cost of any replan at that low rate, and not of the shards.

**The problem.** [At full size](time-at-full-size.md) a planner took 0.54 of a core, or 78 µs for each replan, and the misses came from planners that were short of time.

## One planner, and a stand-in for the cluster

Fifty real nodes with eight shards each, in one JVM on four cores, took 1.4 cores when idle, and loaded 400 orders a second. So they were given up.

[The stand-in](planner-among-shards/StandIn.java) is one thread with 400 ports. Each has a real shard, whose log is only a delay, and relays are pretended. [The planner](planner-among-shards/OnePlanner.java) is the bench's own, with the full mix,
real sockets, and as many references as a full-size book's pages. It takes up relay groups by itself. Its round trip is about 40 ms, its median replan 110 ms, and it sends 3,000 packets a second, all much as on the machines.
It has no cycles, no tunnel and no starved hosts, and nothing is audited. `journal/planner-among-shards/run 0 400` runs both.

Unless they say otherwise, figures are **rough**: from single runs on a crowded machine, where one build took from 54 to 78 µs as the hours went by. So each pair ran at the same moment, or took turns within one run.

| share of the process, by async-profiler | before | after |
|---|--:|--:|
| the replan: beginning, decoding, planning, encoding, futures and the bench's accounts | 37% | 41% |
| taking replies: routes, sessions and first touches | 16 | 18 |
| making frames | 10.2 | 9.9 |
| sockets, and sleeping | 13 | 16 |
| **scanning roots** | 7.1 | 1.8 |
| **the sessions' ticks** | 4.3 | 2.8 |
| other timers | 2.1 | 1.6 |
| the JIT, a minute after the start | 6.0 | 5.0 |

The first column flatters the scans, since that planner held only 13,000 pages, and not yet 70,000. Its stand-in was also overloaded, and its log never advanced. Nothing spins, and no work passes between threads. The Java heap's collector has under 1%.

## Each change

| | its own gain |
|---|---|
| **Root updates in rounds** (`90acfa57`). Each shard was due 0.5 s after its own last update, so among 400 every poll scanned all that the program held. Rounds are now 5 ms apart for each shard in use | Updates fell from 650 a second to 170, and scans from 7.1% to 4.0 |
| In the same commit: a busy shard earns a scan of its own with a request for every 32 references that it would visit, and at least 256 as before | From 4.0% to 1.8 |
| **Leaner sessions** (`53420184`). A lane counts its requests, and asks no empty queue. A report's parts are not asked while there is no report. A tick asks a link for its bytes only if a frame is overdue. Milestones are in a table | Ticks fell from 4.3% to 2.8, and the milestones' map had 2.3%. It was not timed alone |
| those together, side by side | **66.8 µs to 55.2** |
| **A second loop only after a whole second** (`2f230307`), where packets are scarce. It is also given up more readily there | **67.9 µs to 57.8,** and 3,360 packets a second to 2,200, with the same median and p99. Both planners shared two cores with two processes that ran for a third of the time, in bursts of 0.1 s |

The rounds have a price. Among 400 shards, an object that was lent and never exported is kept from local collection for up to 2.5 s, where it was 0.6. Up to 20 shards nothing changes. A global cycle does not wait for these updates.

**The second loop was the surprise.** The bench allows one wherever a planner has two cores, as at full size. It was added after 0.1 s at 80% busy, and busy is by the clock, so a wait for a core counts. On the machines a loop
[ran for 42% of the time and waited for 24%](full-size.md). Each loop has its own sessions, links and budget of packets. With two throughout, a replan took **88.6 µs against 60.7**, and the planner sent 5,180 packets a second against 2,940.
That may be part of the 78 µs, but that run did not record its planners' loops. On the 100 real nodes, after this change, planners that were allowed two took no more than those with one: the machines differed by more than that.
In the one that was profiled, the second loop still had a quarter of the samples.

A planner that is starved for seconds still adds a loop, and if its whole machine is short of time, that makes things worse. So give `--planner-loops 1` there. To count processor time in place of the clock's would mend that, but was not built:
a program on a crowded machine might then never get the loops that it has asked for.

## Timed in turn

`e708c4f8`, and the same with only these three commits, on an EPYC of 32 cores that ran nothing else. Four planners with their stand-ins ran on cores 16-31, and were measured from their 30th second, with the JIT still at work.
The plain replan on eight cores ran on 0-15 meanwhile. Each cell has the three runs in order. In the first of the old build the host took much time, and its planners among 400 had not finished within the limit of 85 s.

| µs of the process for a replan | before | after |
|---|---|---|
| 400 nodes: two planners in each run | none; 47.9, 54.3; 41.7, 42.0 | 37.5, 37.0; 39.8, 38.7; 43.8, 44.8 |
| the same, made to use two loops | none; 68.1; 59.5 | 58.2; 56.3; 65.2 |
| four nodes, as far away | 36.7; 33.5; 30.8 | 26.5; 29.6; 31.2 |

The medians are 45 and 39, but **the ranges overlap, and in the last pair the new build was the slower.** Two loops took 1.3 to 1.55 times what one did in the same run, and sent twice the packets.

| on eight cores: p50 / p99 in ms, and the planners' cores | before | after |
|---|---|---|
| 200,000 a second | 6.4 / 45, 3.6; 11.7 / 207, 4.4; 4.1 / 8.2, 3.7 | 3.5 / 6.9, 3.9; 4.5 / 18, 3.6; 3.7 / 7.5, 3.8 |
| 280,000 | 11 / 43, 4.4; 29 / missed, 5.0; 16 / 159, 4.7 | 4.1 / 10, 3.8; 9.1 / 119, 4.3; 6.6 / 26, 3.8 |

So that is no slower. It is too noisy to be called faster. No answer was wrong.

```sh
./driftwood bench --plain --orders-per-node 100000 --node-cores 0-7 --planner-cores 8-15 --step=rate=180000,warm-up=13,seconds=1 \
    --step=rate={200,280}000,warm-up=1,seconds=6 --rate 1000 --warm-up 0 --seconds 1
```

## What was tried and left

| | µs of the loop for a replan |
|---|---|
| Turns 1, 2, 4 and 8 ms apart, switched every second | 61.2, 59.7, 58.6, 49.6. With an overloaded stand-in, 55.3, 54.2, 53.3, 48.6. Only 8 ms gains, and by counting would add 12 ms to each replan |
| [Looking ahead](planner-among-shards/lookahead.patch) at all of a packet's replies, and touching their sessions and requests side by side | 66.2 without and 66.2 with; in a second planner, 66.3 and 66.6 |
| The same for the sessions that are about to be flushed | 65.1 against 66.2, and 66.3 against 66.3 |
| A young generation of 96 MB in place of 700 | 53.3 against 53.9, for the process |

The patch is as it was tried, with a switch that was thrown from outside.

**Wrong guesses.**
- That turns and their system calls were dear. A third as many saved 4%.
- That each frame waited for its session to come from memory, one miss after another, so that overlapping them would pay.
- That any stall adds a loop. A planner that was stopped for 0.1 s in every second took 57.2 µs before the change and 56.4 after. It takes a neighbour that shares its core.
- **That the shards made a replan five times as dear.** See below.

## What stands in the way

The 13 µs among four nodes is of a planner that does 50,000 a second or more. At the low rate a replan is dear among any number of nodes. These are all of the build before the changes:

| | replans a second | µs for each |
|---|--:|--:|
| a stand-in for 400 nodes | 6,940 | 61 to 67 |
| for four, as far away | 6,940 | 49 |
| for four, with a round trip of 3 ms | 6,940 | 62 |
| three real nodes, plain replans, from the bench's cores to one decimal | 6,940; 30,000; 40,000 | 58; 23; 20 |

So the shards added about a quarter, and about half of that has now gone. Of the rest, a sixth is packets, which [routing](../wire/ROUTING.md) decides. The replan's own steps take up to twice what they do [in a busy loop](planner-instructions.md), and none of them has a twentieth.
On the 100 real nodes, user time was 80% of a planner's. In two profiles there, the first method had 5%, and is the first touch of a replan after its round trip.
I suppose that the steps find the processor's caches and predictors cold, but this machine has no counters to show that.
