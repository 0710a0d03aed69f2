# The new data path on 100 machines

**Decision.** Space the turns of a process that uses relay groups, and pass no reads on through those. **The new data path keeps little of its gain on this network:** a seventh off the median and a fifth off
p99, where half was asked, and at most a fifth more rate, where twice was asked. Power cuts lost nothing. Times are p50 / p99 in ms, and every run is in [hundred-machines.csv](../results/hundred-machines.csv).

**The question,** written before any machine was borrowed. The new data path halved a replan's median on four nodes over loopback, where a packet carries many requests. Does it hold that gain
where packets are real, and every process has dozens of links? One machine can't say: 100 nodes there are short of cores long before they are short of packets, and the simulator has no stalls.

The smallest cluster that answers it is 100 nodes and 30 planners, of 2 cores each, since below about 36 nodes no process uses relay groups. The release `8f28e373`, this build and
a program that sends only the packets are to take turns, at 2,083 replans a second for each node and then at higher rates. The aim is half of the release's p99, or 1.2 times the floor's if that is higher, and twice its rate.

Two things are to be learnt beside that: whether a power cut under load loses a confirmed write from the new log, and how few cores Larchmont's nodes would need.

## The runs

One set of 131 virtual machines was held for 32 minutes. They were joined by a tunnel in user space, with a least round trip of 2 ms. There was no TLS, and each node had 50,000 orders, picked by Zipf 0.8.

| replans a second | the release | this build | the floor |
|---|---|---|---|
| 208,300 | 50 / 133, 48 / 113, 50 / 134 | 44 / 106, 43 / 109, 39 / 87 | 40 / 96 and 39 / 91 at first; 35 / 75, 33 / 63 and 34 / 68 at the end |
| 417,000 | 56 / 157, 57 / 152, 56 / 134 | 50 / 161, 49 / 121, 45 / 108 | |
| 625,000: the share refused | 1.3%, 1.1%, 0.3% | 0.9%, none, none | 40 / 245 |
| 833,000: thousands done | 796, 763, 760 | 807, 818, 826 | 39 / 114 at 1,250,000 |

**The machines got quicker towards the end,** as the floor shows, and this build's last two runs were the last of all, with none of the release between them. So 39 / 87 flatters it. Beside the floor's nearest
runs our p99 was 1.3 times as long, both at the start and at the end. Every audit was right. A cycle at 208,300 took 1.7 to 2.0 s, against 2.4 to 2.6.

## Why so little

**Latency is hops.** A replan makes about fourteen, and each takes 3 ms: one on the way, and the rest waiting for its link's turn or for a core. The release already committed in one round at this size. What has gone is the
term check, which was 2 ms. Both builds send what the budget allows: 5,400 packets a second from a node, and 3.2 to 3.5 for a replan. None of the [saving of packets](dear-packets.md) is in force on such a network.

| the median machine at 208,300, in hundredths of a core | the release | this build | the floor |
|---|--:|--:|--:|
| a node's machine is busy, of 200 | 131 | 124 | 86 |
| its process runs | 47 | 40 | 18 |
| its loop runs | 32 | 31 | 17 |
| its loop waits for a core | 41 | 28 | 13 |
| a planner's loop runs | 42 | 36 | 14 |

**The rate is mostly the slowest planners'.** At 833,000 each has 27,800 replans a second. The median planner's loop ran for 72% of the time and waited for a core for 18%, and the busiest ran for 92%. Of the refusals that the
bench showed, in these runs and the one of 64 nodes, 27 named the program's own loop, 16 the way to a leader, and 2 a shard's disks or links. The hosts took up to a whole core from their worst machines. Twice the release's rate would need 1.1 cores of each planner's one loop.
Planners with two loops were not tried.

The longest pause by the clock was 19 to 87 ms in each step, as it was with the release. On these machines that is mostly a wait for a core, but it was not traced.

## Tried

**Passing reads on through relay groups** took the simulated tunnel from 38 / 66 to 33 / 46, so it was turned on (`a5c5bbda`). On the machines it gave 46 / 121, and 45 / 114 without. It makes urgent the nine links of a node that otherwise
yield, which may be why. [The tail](tail.md#tried) had found the same, and I had wrongly put that down to passed reads having yielded too.

A scratch build then changed its settings every 5 s, for 160 s. Each figure is the median of twelve seconds.

| | |
|---|---|
| as it was | 42.8 / 103 |
| no thread for a node's writes to sockets | 42.5 / 103 |
| and followers apply on the loop. The rest of the rows have both | 42.5 / 101 |
| **turns at least 0.5 ms apart** | **39.2 / 91** |
| 1 ms apart | 45.4 / 102 |
| a budget of 5,000 packets a second; of 3,000 | 41.4 / 105; 41.8 / 96 |
| a leader's entries three times as close together | 43.0 / 108 |

Only the spacing was kept. A node then takes 3,450 turns a second, where the release takes 5,600.

## Power cuts

The full mix ran at 208,300 a second. Three nodes lost their power one after another, a seed among them, and no replan was missed. Then all 100 lost it at once, and again 50 s later. Each time they were started
3 s later, and the full rate was back 19 s after the cut, with a few misses for up to 15 s more. **The audit was right, and the heap drained to exactly what was reachable.** No node needed an operator.

That tests less than it seems to. Such a cut drops what is in the page cache, but keeps direct writes whether or not they were synced, and tears no block. So it can't show that the log's own syncs are missing.

## How few cores

A node's process takes about 0.35 of a core for its packets and turns, whatever the rate, and 32 µs for each replan. All 100 took 55 cores at about 820,000 a second, and their machines 134 with the tunnel.

64 nodes, with 134 million objects and 66 planners, did 799,000 of 833,000 a second at a median of 126 ms, on 41 cores of their 128. Each relayed for eight planners, and 43% of the slowest replans had a frame sent twice. That is too few.

So 2 billion objects at 833,000 a second should need about 75 cores of work from 128 nodes, and **256 cores should carry it** at latencies like these. That is an estimate: a heap of that size was not run.
For a p99 of 10 ms the [simulation](dear-packets.md) asks for over 200 loops, and so for about 400 to 550 cores.

## For the full size

- Have more planners, or give each a second loop, so that the slowest is not the limit.
- A cluster that starts at the full rate refuses calls for its first two seconds, while its JVMs are cold and before it takes to groups.
- From 6% to 15% of the slowest replans had a frame sent twice, probably after a relay was left in a stall of 30 ms.
