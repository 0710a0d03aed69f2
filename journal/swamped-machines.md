# A starved machine, swamped by the others' pings

**Decision.** In a large cluster, relays keep their senders from a node that is silent to everybody, and pings and searches for a detour slow down with the cluster's size (N10). A process whose round trips pass 32 ms sends fewer packets (N2).
A node is judged slow by its own links' round trips, and stays marked for longer.

## How we knew

The [third run at full size](time-at-full-size.md) missed calls in spells. I had looked for a correlation with the time that the hosts took, and found none. Ranking the leaders by their commits' time in each 6 s did show it:
in most of the worst spells, one machine's commits took 1 to 8 s. This is one of those machines, with two nodes:

| | before | for the next 24 s and more |
|---|--:|--:|
| share of its time that the host took | 45% | 45% |
| TCP segments a second, and those resent | 25,000; 30 to 130 | 45,000 to 60,000; 200 to 1,400 |
| packets that a node sent each second | 2,000 to 2,600 | 2,500 to 3,800 |
| their bytes, kB | 4,000 to 9,000 | 300 to 1,700 |

So it sent more packets, with almost nothing in them, and went on doing so after its nodes had ceased to lead. From the code: after a stall of under a second, its 20 relays told their senders that they had lost it. All 520 processes went direct,
found that silent too, and each searched for a detour 25 times a second, through nodes that then pinged it as well. Pongs that took over 2 s were thrown away, so it stayed silent while it answered.

The same ranking showed a second cause. Five machines had commits of 100 to 300 ms for minutes, against a median of 15, and the worst **was never marked slow.** A node was judged by its heartbeat's round trip, which at that size is mostly relays and lines.

## Simulated

The routers alone, on 400 nodes and 120 programs, with a round trip of 3 ms. Each process runs and stalls for a mean of 8 ms each. A node asks 2,300 questions a second, and a program 5,400. One node's tunnel is twice as slow, which leaves it
four fifths busy, and then passes nothing for a while. Each row adds to the last. The figure is the wait for that tunnel.

| | a stall of 1 s, two seeds | a stall of 5 s, one seed |
|---|---|---|
| before | **3.2 s after 2.5 s, and growing** | not run |
| relays wait, and pings and searches slow down | gone 2.5 s after the stall | falls to 2.2 s, and grows again when the relays give up |
| and late pongs count | gone after 3 s, with the other seed | 1.8 s after 11 s, and falling slowly |
| and the budget falls further | not run | gone after 7.5 s |

The first change's three parts were not timed apart. With a tunnel three times as slow and no stall, the last change made no difference.

**Two wrong starts.** With half of that load the others' routes went direct after 3 s, as they should, and hid the relays. And a relay's patience of 4 s only put off the collapse after a stall of 5, so it is now 9.5 s, which is about when a slow node loses its lead.

## On 1,000 nodes

[The run](../results/clusters.md#1000-nodes) had five nodes on each machine, and offered 50,000 replans a second. With the first two changes (`f2ea291a`) the whole cluster collapsed when a mark began, to 8,000 a second, and took 45 s to recover.
Each node's marks went to hundreds of others, and it sent its whole budget of 4,000 packets. Five times that is more than such a machine can pass. The budget never fell, since I had reasoned that a host's stalls are not shortened by sending less.
And since [none of it is lost in long turns](slow-machines-routes.md), nothing else held an overloaded machine back either.

| the same machines, one run each | done | the worst second | nodes marked slow |
|---|--:|--:|--:|
| `f2ea291a` | 40,832 | 8,017 | about 410 |
| `9b5fca82`: the budget falls to 1,000 between 32 and 128 ms | 47,497 | 31,466 as the first mark began | about 100 |

The longer mark of slowness was a mistake in the first: two fifths of the nodes were marked in the collapse, and would have stayed so for minutes. It now lasts longer only while under a tenth are marked.

**5% still failed,** where [an earlier design](../results/clusters.md#with-the-first-design) had failed none on fewer cores, at four times the median. In the 27 s that I looked at, 7 machines of 190 were resending 200 to 900 segments a second, and three of those had commits of 400 ms or more.
At so light a load most processes send direct, so a node hears from up to a thousand others, and its own budget does not limit that. The slowest calls waited 3.6 s for blanks from such shards.

## At full size

In [the last run](time-at-full-size.md#the-last-run) no leader's commits averaged over 0.63 s in any 8 s, and the slow machines lost their leads. A zone's restart cost a third of what it had. As many calls failed as before, now on starved planners.

## What it costs, and what is left

- Among 400 nodes a cut link is found in about a second, and not 0.3 s. If a relay is cut from a node and from all who could show that, its senders wait 9.5 s.
- A host's nodes have since come to [share a budget, and to spare a swamped node](scarce-packets.md).
