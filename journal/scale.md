# What broke at each size

**Decision.** Pace everything that repeats by the round trip and the size of the cluster, but never hold back a full entry.
With longer timeouts, that took a cycle on 400 nodes from 114 s to between 24 and 34.

All on virtual machines whose network is a tunnel in user space: about 50 µs of the node's CPU for each packet, and a round
trip of 1 ms or more. Figures are measured, from one run each, unless they are called a guess. The results are in
[results/earlier-scaling.md](../results/earlier-scaling.md).

## 8 nodes: pipelining spends packets

At 2,083 replans a second for each node, with Zipf 0.8. Unloaded, p50 was 11 ms and p99 25 ms.

| in flight: probes, entries, READ and WRITE frames | packets a replan | p50 ms | p99 ms |
|---|---|---|---|
| the defaults (4, 4, 8, 16), hedge after 2 ms | 6.8 | 21 | 253 |
| one of each, hedge after 8 ms | 3.5 | 19 | 50 |
| two of each | 4.9 | | 53 |
| the defaults, spaced by the round trip, hedge after 3 round trips | 6.0 | 21 | 63 |

The last row had plans built on reserved blanks, and a heap of 5 million objects a node being marked, so it is not strictly
comparable. One in flight doubles the median on loopback, so no fixed window suits both networks. Now a send waits after an
unanswered one for a time that grows with the measured round trip (`ReadIndex.spacingNs`, `Contact.spacingNs`). An
answer ends the wait, so there is no timer. At first this went by the mean round trip, which also rises on a loaded loopback
and cost latency there; it now applies only if the least recent one is slow.

## 32 and 100 nodes: nothing

I expected the rate to stop near 1,000 a second for each node: the machines were already 70% busy at 2,083 on 8 nodes, and
batching could only get worse. That was wrong. A busy machine answers later, so more gathers in each frame. At 8 nodes,
packets for each replan fell from 6.0 at 2,083 a second to 1.0 at 12,000. At 100 nodes they were 2.4 at 7,500. The ramps were
chosen on my wrong guess, so none of them reached the limit.

## 1,000 nodes on 100 machines of 2 cores: collapse

It formed in about 30 s. Then loading 140 million objects took 202 s, against 36 s for 500 million on the same machines with
100 nodes. At 5,000 replans a second a third were missed. **With the planners idle it stayed down:** a machine had 21,000
connections and sent 126,000 segments a second, the median shard was in about its 30th term, and the directory in its 135th.

Three things repeated themselves on a fixed timer, for each silent shard, so the slower the network was, the more they sent.
I found them by reading, and did not measure them apart.

| who | sent | now |
|---|---|---|
| each leader's `Outbox` | every unacknowledged batch of marks, and one to two more members, each 200 ms: up to 15,000 frames a second | 48 batches in flight in all (16 for short ones), and the wait doubles twice |
| the coordinator's `Round` | a question to all three members, each 200 ms | up to four times less often when many are silent |
| each program's `Contact` | a search of all three members, each 20 ms | 2 ms longer for each silent shard beyond eight |

With those, and a quarter of the data, a machine sent 18,000 segments a second and 5,000 replans a second were done, with few
misses, but at a p99 of 2 to 3 s. **No cycle ended:** 57 had begun, and only the 3 before loading had finished. A mark still
used up the machines, the coordinator changed often, and (my guess) some shard was always silent for the 2 s that make it absent.
Either abandons the cycle, and the next began at once.

So absence now takes 2 s more for each 200 shards, and short batches are rationed by the number of destinations (200 a
second at 1,000). A fifth of a core for each node is too little in any case, and this layout was not tried again.

## 400 nodes on 520 machines: the network gave way

The cluster formed, and loaded 1.66 billion objects in two minutes, slowing as it went. The tunnels of about ten machines had
stopped carrying packets to many of their peers; a plain TCP connect timed out too. I removed those machines and started
afresh, and some twenty others did the same while the heap was still empty. That network makes its links on demand above 256
machines. Whether our reconnecting made it worse is not known. No load ran.

It did show a known limit of the collector in earnest. If a program and a shard's leader each reach the coordinator but not each other,
neither is absent, the program cannot deliver its roots, and the cycle waits in ROOTS for as long as that lasts (96 s when I
stopped it). Nothing is lost and status names the programs, but no cycle frees garbage meanwhile. Programs now pass
their marks through the coordinator (G10).

The next plan was several nodes on each of fewer, larger machines. Requests for 255 and, ten minutes later, for 140 were both
refused. The 520 had been given back by then.

## One load for every trial

Loading 2 billion objects takes two minutes and auditing them four, so `bench --step` puts all the trials between one load and
one audit. The shell game became one of them. With `no-barrier` planted it lost 4,069 of 4,096 peas, and with `replies-not-marked`
one, each in 14 s on 4 nodes. The bench also read all its planners' reports from one channel, one in a round trip. By arithmetic
120 planners outrun that, and it may be why the earlier load slowed as it went. Each now has a channel of its own.

## 400 nodes on 100 machines: three loads

Requests for 255 and 195 machines were refused. 131 were granted, and 30 more a few minutes later.

**The planners' machines were full first.** With 280 million objects, at 833,000 replans a second:

| planners, on machines of 4 cores | frames for each shard | done | p50 |
|---|---|---|---|
| 120 on 30 | reads and writes apart, each after half a round trip | 785,000/s | 2,092 ms |
| 120 on 30 | together, once in a round trip (`Contact.isCongested`) | 810,000/s | 1,424 ms |
| 60 on 30 | the same | 824,000/s | 561 ms |

I had reckoned on a third of the latency from that change, and got two thirds. Those runs showed two more things. The p99 rose
steadily to 16 s whatever the median did. By arithmetic that was the hand-offs: a planner took at most 128 messages in a round trip,
and the first empty takes halved that to two. And ROOTS lasted 10 to 15 s, since a program scanned 2,048 references in a turn, and a
saturated one has few turns. A slice now grows with the turn. After both changes the p99 stopped rising, and ROOTS took 2 to 6 s.

**Then the mark would not end.** On the full heap, with 120 planners on 60 machines and cycles back to back:

| load | a cycle | missed | what had changed |
|---|---|---|---|
| first | 114 s | 3.4% | |
| second | over 80 s | about 1% | an election timeout of 2 s; longer waits before programs, marks and leaders repeat themselves |
| third | 24 to 34 s | 0.0002% | full entries are not spaced out |

In the first, 46 shards had had needless elections, and the slowest had received twice the usual marks. I took that for the cause.
It was the smaller part: in the second nobody was elected, and the mark still dragged on behind a few shards on slow machines.
One of those was applying about 20 entries a second. **The spacing that saved packets at 8 nodes let a leader propose once in a
round trip, and an entry holds 64 KB.** At 45 ms that is 1.4 MB a second, which is just what 2,083 replans write. So a slow machine's
shard fell behind for good, and the mark waited for it. The changes of the second load were not measured apart, and it is not known
whether the default election timeout would do now.

Longer patience made `PauseTest` fail: with answers that take 20 ms, a paused leader held calls for up to 774 ms against its limit of
580. So a network now counts as congested only if the program uses over 32 shards. Larger clusters pay that price.

The busiest shard still receives four times the median's marks, and it is not the hub's. My guess is the pages of the index, or repeats to a slow machine.

## 1,000 nodes on 140 machines of 4 cores

With over half a core for each node, and the changes above, it ran the job and ended its cycles. Torture found one late refusal:
a call with a deadline of 2 s took 2.64.

## The late refusal, on one machine

Four real nodes led 1,000 shards, and a scratch build showed them to programs under 1,000 names, each with a connection of its own.
Torture's four programs ran on two cores, or one, and logged their long turns. Other work shared those cores, so the load varied
from run to run. A deadline was looked at once in a turn, and four things made a turn grow with the cluster:

| | seen | now |
|---|---|---|
| All the sockets that a turn called for were opened in it, and all the silent ones closed. | 900 dials in 0.7 s; at worst 2.4 s | a slice in each turn (`DeferredSocketOps`) |
| Each broken link cost a pass over every lane. | 0.2 s, with closing 425 links | one pass for all |
| A turn reads from every shard that has answered. | up to 0.9 s | deadlines are looked at every 30 ms within it (`ShardSessions.midTurn`) |
| A new lane gave its shard 50 ms, which is less than such a turn, and then searched all three members. | by reading | above 32 shards, four of the program's usual round trips |

| the longest call of each run, in seconds | before, in turn with it | after |
|---|---|---|
| two cores, the first two changes | 2.54, 3.12, 5.07 | 2.64, 2.11, 2.61 |
| two cores, three changes | 2.37, 2.16, 2.03 | 2.14, 2.08, 2.23 |
| two cores, all four | the same three, and 2.44, 2.07, 2.15 | 2.09, 2.09, 2.09, 2.19, 2.11, 2.13 |
| one core, all four | 3.48, 3.67, 3.20, 4.42 | 2.62, 2.96, 3.08 |

I had taken the dialling for the whole cause, and the first row shows that it was not. The machine was quieter for the next two, where
the old code passed too. **On one core the limit is still missed.** My guess is that single callbacks, loading their classes, then take that long.
A fourth run on one core made only 71 calls, of which 29 were refused in time. A build was using the same cores; its logs were not kept.

Two things were considered and not tried. A timeout in the caller's own thread would have to agree with the loop on whether a write has gone,
and that thread is as starved. A bound on the sockets read in a turn would split a busy planner's batches, and so add packets.

**A second look at one core** showed that guess to be wrong. With the same 1,000 names, four plain programs of 200 callers each were refused within 2.23 s, and within
2.42 s with 16 spinning processes beside them. With eight, a receive took up to 2.49 s. That was ours, and is fixed: it then took 2.24 at most.
Torture's own programs, with torture on the same core, still had longest calls of 2.68, 2.55 and 2.63 s in three runs, which were stopped before their audits.

In the last two, the worst calls all ended together, after the loop had stood still for 537 and 434 ms and used 3 or 4 ms of CPU. In the last, the
scheduler's counts showed that it was mostly asleep, not queued, and that the JVM's other loop stood still with it. Both times ZGC was
collecting. I guessed at a lock of the JVM's, held by a starved thread.

**A third look found the lock.** The same set-up ran to the end of its audit four times, with every switch and wake-up on that core recorded
(`perf record -C 30 -e sched:sched_switch -e sched:sched_waking -g`). About 20 to 40 threads were runnable during the stalls.

- Torture's programs start with a heap of 256 MB, and outgrow it in their second collection. ZGC adds memory with `fallocate`, one thread
  at a time. An object of over 256 KB needs a page of 32 MB: **12 ms of CPU, which took 159 to 237 ms** on that core.
- A loop that touches an object which is being moved moves it itself. If that needs a page, it sleeps until the other thread has finished, and may then add one too.
  Such a loop stood still for 413 ms and used 2 ms of CPU. That is the picture of the two stalls above, though it was the young generation that was being moved.
- The large objects were a jar's directory, which the JDK keeps; the example planner's table of versions; and the status of 1,000 shards, for which torture's programs keep asking.
  No call on an object made one, and a loop that wants only a small page waits as well. So there was nothing to mend in the client.

| | the longest call of each run, in seconds | a loop's waits of over 120 ms for a page |
|---|---|---|
| as torture runs them | 2.44, 2.24, 2.38, 2.31 | 6, 0, 2, 3 |
| as a control, with the whole heap from the start (`-Xms1g`) | 2.17, 2.23, 2.24 | none |

All seven passed, but nothing was mended, and one such stall is nearly all of the half second that is allowed. **So the limit can still be missed there.** Torture's options are unchanged.
No such wait was seen while the old generation was marked.
An eighth run was stopped early by a signal. Calls that were within their deadline then were ended by the closing client, and their callers learnt of it a second later, at up to 2.87 s.

## What a planner spends on 400 shards

The same way, one planner's loop was profiled at 5,000 replans a second against 400 connections. **Half was in the kernel,** sending and receiving.
All that grows with the number of shards came to about 7%: finding each leader's link 3%, the tick 2 to 3%, notices up to 3%. The link is now
kept (0.1%). In two pairs of runs that was lost in the noise: 113 and 99 µs a replan before, 98 and 109 after. So the client has no hidden
scan to remove. A planner slows with size because fewer requests share a packet.

Killing the coordinator costs the cycle under way by design (G7), and that was left.

## 1,000 nodes again: torture passes, and the job fails

At `4c2cb32` the longest call took 2.21 s, again in the programs' first seconds, and there was no violation. But the job before it managed
15,051 of 50,000 replans a second. To save machines I had put five planners on each of two large ones, forgetting that the tunnel
has one thread. It used 242 and 256 s of CPU in about 270 s of load, against 85 on the median machine, and each planner 165 to 185.
That was the likely cause, but this run could not tell it from a regression. The script's time limit then stopped the audit at 51%.

The overload showed two weaknesses:

- **Cycles can spin.** Up to three planners were silent to the coordinator for over 12 s. It opened 180 horizons in about 35 s, each with an ARM on
  every shard. By reading, those planners still reached shards, which breaks a horizon (Q3), and the pause after a failed cycle was short and fixed. It now grows with the number of shards, which is untried at size.
- **Overload wastes work.** 3.2 million replans were missed and 1.4 million done, at 27 packets for each that was done. Nothing sheds load before its deadline.

## 1,000 nodes, with one planner on each machine: the job passes

One run at `27a0008` was to tell the layout from a regression in `4c2cb32`. It had the same commands, and each planner had a machine of 3 cores.
To afford it, the nodes went eleven or twelve to a machine, on 88.

| at 50,000 replans a second | five planners to a machine | one |
|---|---|---|
| done, each second | 15,051 | 49,942 |
| missed | 3,223,593 | 0 |
| cycles ended | 0 in 92 s | 2 in 42 s |
| the tunnel of a planner's machine, in cores | about 0.9 | 0.54 to 0.57 |
| packets for each replan | 27 | 19 |

So the changes to dialling and patience don't keep the job from its rate. Five planners like these would ask more than two cores of a
tunnel that has one. The audit was right and the drain exact. Forming took 40 s, loading 110 s, the audit 39 s and the drain 18 s.

Three cautions:

- **The layout was not the only change.** The nodes also had the longer pause after an abandoned cycle, a change to the sweep's pace, and a Java heap of 144 MB from the start.
- **Latency was 239 / 761 ms, against the first run's 75 / 207.** The nodes' machines had 3.1 of their 4 cores busy, and their hosts took another 0.4. It followed
  the mark: about 400 ms at the median early in one, and 93 / 207 ms near the end of the last. The longest slice of collection was 216 ms by the clock.
- **A third of a core for each node may be too little.** Early in the loading, with no fault, the directory and two shards each changed leader twice.
  Nobody was elected after that.

## Still to do

- Run 400 nodes of two cores on an ordinary network, for ten cycles at their own pace, and with the heap loaded scattered.
- Pass the job and torture at 1,000 nodes in one run, with one planner to a machine. Then torture for longer, with partitions and a machine lost for good.
- Send fewer packets from a program to hundreds of shards, for instance through one node of each machine or rack. That is
  what the rate for each node depends on, and it was not tried.
- Keep a mark through a change of coordinator. At 30 s a cycle, two faults in a minute cost two minutes of collection.
