# Larchmont's load at full size

**The answer is no.** Today's design held 2 billion objects on 400 nodes, and its audit was right after all three faults. But **it did 376,000 of the 833,000 replans a second, and refused the rest.** Its cycles took 54 to 76 s.
[The first design](../results/clusters.md#400-nodes) did the whole rate on fewer machines of that kind, so this is probably a regression, though the two were not run in turn. **Nothing has been mended,** and the cause below is inferred, not proved.

**The question,** written before any machine was borrowed. Does today's design carry 2 billion objects at 833,000 replans a second, on 400 nodes in three zones with 120 planners, for ten cycles and with a right audit?
Meanwhile a node is to be paused, the coordinator killed, and a zone restarted. The first design's p99 was 1,837 ms, and its cycles took 24 to 34 s. The aim is 200 ms and 10 s.

One machine can't say. Three copies of that heap are 500 GB before any garbage, and [the run on 100 machines](hundred-machines.md) had a fifteenth of it at most.

**The smallest cluster that answers it.** The numbers of nodes and planners are the question itself, so what is left to choose is how many share a machine. Each process takes about 0.4 of a core, and its packets
took twice that in the machine's tunnel. A machine of 2 cores for each would be 1,040 cores. It would also be over 256 machines, where that network makes its links on demand, and [once gave way](scale.md#400-nodes-on-520-machines-the-network-gave-way).
Four nodes to a machine is what the first design had, and its tunnel, which has one thread, may have been most of that p99.

So a smaller question comes first, which also only those machines can answer: how many processes' packets does one tunnel carry before its round trip grows? That takes 21 machines for a few minutes,
since a process among 400 nodes sends to about 20 relays. The run itself then gets the fewest cores that this allows.

| packets that each of 21 machines sent a second, of 1,200 bytes | 4,000 | 8,000 | 12,000 | 16,000 | 24,000 |
|---|--:|--:|--:|--:|--:|
| the median machine's median round trip, ms | 1.7 | 3.0 | 4.9 | 6.1 | 8.8 |

A process sends 4,000 to 5,400. So a second one should add about 10 ms to a replan, and I chose two nodes on each of 200 machines of 3 cores. With 55 for the planners and one for the bench, that is 256 machines and 778 cores.
That trial took 10 core-hours, and the run 326, in 25 minutes. The trial's premise, that a process keeps to about 20 links, seems to have been wrong.

## The run

It was made once, at `ff8772ee`, with hand-offs and migrations. [clusters.md](../results/clusters.md#the-full-size) has the commands, and [full-size.csv](../results/full-size.csv) every step.

| offered a second | for | done a second | one read's round trip, ms | cores of nodes | cycles, s |
|---|--:|--:|--:|--:|---|
| 100,000, on cold JVMs | 6 s | 84,000 | 127 | 171 | |
| 417,000 | 9 s | 165,000 | 135 | 145 | |
| 833,000 | 21 s | 213,000 | 148 | 128 | 43 |
| **833,000, with cycles back to back** | 301 s | **376,000** | 152 | 148 | 54, 60, 54, 58, 76 |
| the same, with the faults | 211 s | 419,000 | 154 | 167 | 52, 53, 121 |
| 833,000, while the zone caught up | 11 s | 117,000 | 130 | 154 | |

The quiet stretch reached its limit of time after five cycles, not ten. With over half refused there is no p99. That of the replans which were done was 1.8 s in the median second.
Loading took 229 s and the audit 413. **No answer was wrong, and the heap drained to exactly the 2,000,170,240 reachable objects.** No node was resident in more than 2.5 GB, and none needed an operator.

| fault | what followed |
|---|---|
| A node was paused for 10 s | The mark went on. |
| The coordinator was killed, and started 6 s later | Its successor was marking within 6 s. The cycle under way was lost, as G7 allows. |
| A zone of 134 nodes was restarted, the new coordinator among them | `safe-to-stop` took 70 s to agree, starting 27 s after that kill. All were started again within 11 s, and had caught up after about two minutes. |

What each fault cost in calls can't be told under that overload. Failures other than refusals for overload were 9,719 with the faults, and 39,640 in the quiet stretch.

## Why the rate is missed

**The time goes between the processes, and hardly depends on the load.** A read of an immutable object took 127 to 154 ms in every step. On 100 machines it took 17 or 18 at the full rate.

| in the quiet stretch, on the median machine | |
|---|--:|
| from a request's arrival at its shard to the reply | 7 ms |
| a commit, which goes direct through the same tunnels and waits for no turn | 12 ms |
| a node's loop runs; and waits for a core | 31%; 40% |
| a planner's loop runs; and waits for a core | 42%; 24% |
| packets from a node, each second | 4,500 |

So it is not the shards, the disks or the tunnel's own delay. Nor is it the mark: with the collector at rest, no more was done. The nodes sent about their least budget of packets (N2) in every step, whatever they got done.

**The likely cause is that relay groups fall apart, and stay so.** This is from reading `Neighbors`, `Neighbor` and `RouteTable`.

1. Links take turns in the order that they asked, at 4,000 a second. A link to a relay, with the frames for 20 nodes, has no better place than one with a single frame.
2. A relay that leaves a ping unanswered for four round trips is left, and its 20 routes go direct. Here that is common: loops wait for cores, and each planner's JVM paused for 42 ms on average, about every 10 s.
3. Those routes lengthen the line at both ends. So do the pings and searches for each link that now seems silent. Pongs wait in those lines, so more relays are left.
4. It ends with hundreds of links in line. A round of 400 takes 100 ms, which is the size of delay that was seen. With 100 nodes it is at most 25 ms, which is under the least patience of 30, so the smaller run could not show this.

Two more things fit. Four in five of the slowest replans had a frame sent twice, as happens at a change of route, against 6% to 15% on 100 machines. And whenever there was load, `status` called links down, though none had been cut.
**No metric counts relayed routes or their changes,** so the run can't confirm it. Sharing machines may have set it off, and one process to a machine was not tried. [sound-links-called-down](bugs/sound-links-called-down.md) has what the simulator later showed.

**Admission then turns that delay into refusals,** where the first design queued, and did the whole rate at a median of 425 ms. Of the refusals that the bench showed, most blamed the program's own loop, which was running for under half of the time.
Which rule refused how many is not known. The slowest replans also waited 0.9 s for blanks, and each step began at its worst, probably because pools shrink in the pause before it.

## Why the cycles are long

Marks take the same routes, with a bounded number in flight. A machine sent 116,000 a second under load, and 448,000 once the planners had left. Collection took only a twentieth of a core on each node.
**Even with no load a cycle took 15 s,** so mending the routes would not by itself reach 10. The shard of the hub, which had 111 million referrers, received 1.07 times the median's marks.

The longest slice of collection in the quiet stretch was 220 ms by the clock, and the most processor time in one was 35 ms. Neither was traced.

## How few cores

The 400 nodes used 148 cores for 376,000 replans a second. At the [32 µs for each](hundred-machines.md#how-few-cores) that 100 machines showed, the whole rate would take about 165, without the tunnels.
Most of that is the 0.3 of a core that a node spends on packets and turns at any rate. A cycle of this heap took about 1,300 s of the loops' time, which is 7 cores if one comes every three minutes.

That agrees with the earlier estimate: about 80 cores of work on 128 nodes, so **256 cores should do.** So few nodes would also keep the line of links short. It is still an estimate, since no run has had both that heap and that rate.

## What to do next

- Count relayed routes, their changes and the time that links wait in line, as metrics.
- Reproduce it with `simulate --scale 400 --network tunnel`, once that can stall a process for tens of milliseconds. It then needs a test that is expected to fail, and a file in [bugs/](bugs/README.md).
- Try giving turns by the frames that wait, moving a silent relay's routes to the next relay instead of direct, and counting the line in a link's patience.
- Only then borrow machines, and try a light load on a small heap first. The fault showed in the first seconds of load, after four minutes had gone on loading.
