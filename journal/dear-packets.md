# Saving packets in a large cluster

**Decision.** A process that spreads its frames over 16 nodes or more, on a quick network, saves packets in several ways (N8, N9, I5). At 400 simulated nodes a replan takes 9.0 packets and has a p99 of 5.3 ms, where the release's design takes
14.9 and 38. The target of 10 packets is met. **That of 5 ms is narrowly missed, and twice the rate within 10 ms is missed by far.** All figures are simulated, from one seed, as p50 / p99 in ms.

## First, an honest simulation

The [earlier model](simulated-latency.md) charged nothing for turns, wake-ups, writes to the disk or TLS, picked orders uniformly, and ended before a cycle had met the load.

| | | from |
|---|--:|---|
| a packet, at each end | 10 µs | `LoopPrices` gave 7 to 11 |
| TLS, at each end | 5 | 4 on a node, and 6 in a program |
| sleeping and being woken | 20 | 19 to 28 on a node |
| a write to the disk | 16 | an earlier measurement of Linux's AIO |
| a turn | 10 | what was left of a real node's time |

`LoopPrices` is among the transport's test classes, and takes a directory from `driftwood certs`. It ran on four cores of a busy machine. So did three real nodes with TLS at 2,083 replans a second each. A node's loop ran for 560 ms a second, with 17,000 packets,
8,800 turns, 2,700 sleeps, 1,370 syncs and 8,000 requests. The other prices explain 473 of that. The planner's loop ran for 576, and the same prices give about 570, though its turns were guessed.

Zipf 0.8 over the 2,048 orders that a simulated node can hold would have had most replans meet a plan that is still in its home's outbox, which saves packets that Larchmont would not save. So `SkewedOrders` draws from 714,286 for each node.
Cycles run back to back, which is harsher than life: programs are reporting their roots for up to half of the time. There is a burst of one and a half times the rate for 100 ms.

## The result

| 400 nodes, 833,000 a second | steady | after the burst | packets | loops busy: nodes, planners |
|---|---|---|--:|---|
| the release | 19.1 / 38.2 | 18.9 / 44.4 | 14.9 | 100%, 84% |
| now | 3.4 / 5.3 | 3.3 / 5.4 | 9.0 | 78%, 86% |
| now, in three zones with a round trip of 1 ms | 6.0 / 8.7 | | 8.3 | 74%, 86% |
| now, at twice the rate, with twice the planners | 5.8 / 131 | | 6.7 | 97%, 81% |

The release takes fewer packets than the 19.7 that it did before, since its loops are now saturated and its frames batch. The last three runs exhausted their Java heaps, of 18 and 24 GB, after the steady stretch; 26 is enough at the usual rate.
The figure after the burst is from an earlier run, without the last change below. In three zones at 100 nodes the release has 14.8 / 28.3, against 5.8 / 8.4.

A cycle takes 0.47 s at 400 nodes under that load. On 1,000 idle nodes, with only 30 programs, `CycleLength` gave 1.55 s for the first after loading, and 0.38 s for the next.

## What each change gains

These are at 100 nodes, with everything else on.

| without | packets | p50 / p99 | |
|---|--:|---|---|
| nothing | 8.2 | 3.3 / 5.0 | |
| everything | 14.4 | 6.7 / 16.6 | with a turn at 8 µs |
| passing reads on | 12.4 | 6.0 / 13.3 | the planners are saturated |
| convoys, so that each shard answers the program | 9.5 | 3.5 / 5.7 | 29 ms in the burst, against 8 |
| deferring deliveries | 11.2 | 3.9 / 6.7 | |
| deferring marks | 9.5 | 3.4 / 5.3 | a cycle takes 0.24 s, against 0.30 |
| feeding the third member lazily | 9.6 | 3.2 / 4.9 | the nodes are 83% busy, against 75% |
| spreading a program's report | 8.2 | 3.3 / 11.9 | |
| the budget of pings | 8.4 | 3.3 / 5.0 | |
| polling less often | 8.4 | 3.3 / 5.0 | |
| judging distance once, in three zones | 7.4 | 5.8 / 8.4 | the same with it: the other savings keep a process under its budget |

**The lazy third member saves packets and no time.** The simulator has no stalls, and on four real nodes [it lengthened p99 by half](third-member.md). It is kept for the room that it leaves, and has not been tried on real processes at this size.
Leaving groups that save no packets changed no run that I made: with a round trip of 1.5 ms everywhere, groups stay on and give 23 / 39, where a tenth of the load has 8 / 17. The budget takes jitter for queueing there.

One more change came from the slowest 1%. A read that had left with no term check, and was answered after a report had begun, waited for a hedge though no check was on its way. It now asks at once, which took 400 nodes from 5.5 to 5.3.

## On real processes

`-Ddriftwood.grouping=thrifty` forces all this on a small cluster. These were single runs on four cores of a busy machine. Three nodes at 3,000 replans a second then took 6.8 packets for each and had 1.7 / 4.8, against 10.1 and 1.7 / 5.0.

Torture's seed 785071, with `--nodes 4 --grouping thrifty`, had no wrong answer in 271,000 calls, through three faults. **It broke promise 7:** a transaction that began 1.7 s before the first pause was refused after 2,009 ms.
The same seed without the saving broke it too, with 2,013 ms, so it looks like [the waits on cold JVMs](loose-ends.md). It was not traced.

## Wrong guesses

- **Passing reads on saves no packets by itself.** It only moves half of them from the planner to the nodes. Hence the convoy, whose price is that a read is lost with a shard that is away, and is sent again after 0.1 s.
- **I first saved packets on any network.** On the simulated tunnel that gave 47 / 85 against 38 / 66, and 337 ms while warming up, since passed replies are outside a program's budget.
- **Deferring a delivery can make a reader wait,** if the home has dropped a shipment whose route has not arrived. So the outbox keeps objects for 45 ms after their acknowledgement. It does so whenever packets are dear, and not only for what
  was deferred: otherwise the blanks that readers met would keep deferral off for good.

## What is left

- **The 5 ms.** Nine in ten of the slowest replans end while programs are reporting. Each then checks every shard's term again, at two packets each, on a loop that is 86% busy. With cycles a minute apart that would be under 1% of the time.
- **Twice the rate.** A replan takes a planner's loop at least 89 µs, for four packets and its own work, so one loop can't do 13,900 a second. With twice the planners the nodes' one loop is the limit. 50 nodes then have 4.9 / 8.4, and 100 have 5.3 / 10.5.
  At 400 the busiest node is saturated, presumably the one with the hottest order, which alone gets 7,000 replans a second.
- A program that reads new objects by handle, as a hand-off does, turns the deferring of deliveries off. The simulated planner has no hand-offs.
