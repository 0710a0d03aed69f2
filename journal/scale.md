# What broke at each size

All on virtual machines whose network is a tunnel in user space: about 50 µs of the node's CPU for each packet, and a round
trip of 1 ms or more. Figures are measured, from one run each, unless they are called a guess. The results are in
[docs/scaling.md](../docs/scaling.md).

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
unanswered one for a time that grows with the measured round trip (`Confirmations.spacingNs`, `Contact.spacingNs`). An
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
stopped it). Nothing is lost and status names the programs, but no cycle frees garbage meanwhile. Programs could pass
their marks through another member.

The next plan was several nodes on each of fewer, larger machines. Requests for 255 and, ten minutes later, for 140 were both
refused. The 520 had been given back by then.

## Still to do

- Run 400 nodes, four on each of 100 machines of 6 cores, and 1,000 nodes on the same machines.
- Repeat 100 nodes with the bounds on marks, which may have lengthened a cycle, and ramp each size until it fails.
- Tell `torture --check` that shared records come from a run with outside faults, so that it judges expiries as `--cluster` does.
- Write a load for the shell game alone. Torture's runs beside its other loads, and records every call.
