# Routing

**Decision.** Put one layer beneath the protocols, which sends each frame direct or through one relay, and makes a process's links
take turns at one budget of packets. At 100 nodes a replan went from 100 / 310 ms to about 53 / 138, and one cut link no longer stops collection.

The rules are in [docs/internals/routing.md](../docs/internals/routing.md), and every run is in [results/routing.csv](../results/routing.csv). Times are p50 / p99 in ms, at 2,083
replans a second for each node, on machines of 2 cores whose network is a tunnel.

## The problem

Latency grew with the cluster though nobody was busy: 23 / 55 at 8 nodes, 108 / 381 at 100. Each process took turns among hundreds of
links. A program that sends only a replan's packets, the *floor*, did twice as well through groups as direct.

And two mechanisms for getting around a broken link had [grown up](scale.md), both for programs alone: one through the coordinator for a report, and one to the
coordinator for a lease. Each had its own frames, timers and exceptions in the client. Nodes had none, so [one cut link stopped all collection](bugs.md#one-cut-link-stopped-all-collection).
Removing the two, and the spacing of frames, took 184 lines out of the client. The layer has about 1,400.

## Where it sits

| option | why not, or why |
|---|---|
| In each protocol, as before | Every protocol needs it, and none needs to know. |
| In the transport | The simulator would not run it. |
| With queues of its own | A second copy of every frame, and a second thing to bound. |
| **Between the two, with `sendLater` and `flush` on a link** | Frames wait in the link's own queue, which is in the memory budget already. They leave for nothing if replication uses that link first. |

Whether a route works is asked by pings, and not read from the traffic: to hear a node does not show that it hears us. A relay is taken only after a ping has come back through it.
That one rule serves groups and detours alike, and keeps a write from being handed to a relay whose destination is known to be dead.

## The budget: a wrong guess

The design said that the budget should follow the round trip's rise above its least. I first took that literally: 16 packets in that
delay, or half as many as there are links, with no lower limit. Settings were then tried by turns, ten seconds each, in a scratch build at 100 nodes.
Each figure is the median of six seconds, so a tenth either way is noise. The planner was not yet a transaction.

| through groups | first trials, always marking | second trials |
|---|---|---|
| no budget | 95 / 365 | |
| 32 packets in the delay | 96 / 290 | |
| 16, as first written | 80 / 167 to 93 / 200 | |
| 8; 4; 2, whatever the number of links | | 73 / 186; 82 / 199; 96 / 256 |
| a fixed 4,000 a second | **65 / 132** | **70 / 201** |
| a fixed 2,500 | | 72 / 150 |

**At the median, a fixed rate beat every measured one.** A process's delay ranged from 1 to 17 ms within a minute, with little regard to what it sent, and one machine
had 30% of its time stolen. My reading is that a machine which is slow for others' reasons cut its own budget, and so became slower still. So the delay now only
*raises* the budget, above a least of 4,000. That keeps a network with long delays and cheap packets from being throttled. The 4,000 is from this one kind of network.

## Programs first

That gave 62 / 140, against a floor of 41 / 87 on those machines. The floor's deliveries wait 50 ms, and ours took turns like any frame: nine of a node's 21 links carried
nothing else. Now a link without a program's frames yields. On other machines:

| it yields for | | |
|---|---|---|
| 0 | 69 / 152 | 63 / 143 |
| **20 ms** | 54 / 174 | 50 / 109 |
| 50 ms | 50 / 126 | 48 / 121 |

Marks yield too, so I took the shorter. A cycle under load takes 2.2 to 3.5 s where it took 1.4 to 1.8 before routing and transactions; their shares are not known.

## Tried, and no different

- Five or thirteen packets in the delay, in place of eight: 54 to 57 at the median, against 50 to 54.
- Waiting 200 ms, not 30, before leaving a relay: 51 / 127. So the many needless bypasses cost nothing that shows.
- Never passing over a slow relay: 55 / 257, 51 / 123 and, earlier, 65 / 149 beside 62 / 140. It is kept on that weak evidence.
- Groups for programs but not for nodes was worse: 95 / 198 beside 72 / 167.

## Direct or grouped

| nodes | direct | grouped | left to choose |
|---|---|---|---|
| 8 | as in the last column, by the rule | 19 / 54, 28 / 74, 28 / 76 | 14 / 40, 17 / 70, 17 / 75 |
| 32 | 37 / 88, 39 / 92, 42 / 108 | 36 / 90, 39 / 104, 39 / 118 | 38 / 88, 41 / 133, 47 / 146 |
| 100 | 91 / 264 | 54 / 174, 50 / 109 | 51 / 135, 55 / 141 |

The rule's threshold comes from a model, and falls at about 36 nodes; the two do tie at 32. **Left to choose, 32 nodes did a little worse than either.** Those runs came last in
each round, while the machines were slowing, but it may be that processes near the threshold choose differently, and so keep both kinds of link busy. That was not looked into.

## What is left

This was at the time. [The tail](tail.md) takes up the first three.

- **The targets were 40% of the old p50 and 25% of the old p99, and both are missed:** 53% and 44%. On these machines the floor itself was at 36% and 27%.
- Of the slowest 1%, the time is spread over the order's read, the remote reads and the commit, each two or three times its mean. No node had over an eighth of them, except at twice the rate, where one had 40%.
- Three timers still space things: a busy program's turns, which saves its CPU; a leader's entries and probes, which are outside the budget; and a leader's short batches of marks, each of which costs a commit.
- Nothing was run above 100 nodes, and no fault on real machines.
