# Relays through stalls: the first run on 400 nodes after the turns were mended

**Decision.** A silent relay's routes go to the next relay of its group, and never wait for a ping to come back. A relay gives up on a node only when it seems cut, and tells only that node's own senders.
A pair of nodes takes one place in the line. And commits that wait for one shard of many no longer have a program refuse work at all the others.

## The run

[The question](routes-hold.md#the-question-for-machines) was whether the collapse had gone. **It had not.** The run was at `5c0913ba`, on that entry's 256 machines, with `--memory 1g --disk 3800m` and 2,000 orders for each node.
It was stopped 28 s into its second step, so there was no third step and no audit. With a trial of the commands on five machines it took 110 core-hours.

The machines were poor. Their hosts took 11% of the median one's time, 30 to 45% of one in ten's, and over half of the worst. TCP measured round trips of 16 to 20 ms on ordinary ones, and 70 to 180 on the worst. Their tunnels took a third of all the processor time.
The program that sends only a replan's packets ran on the same machines straight afterwards, for 6 s at each rate. Its figures are the median planner's.

| offered a second | Driftwood: done | p50, ms | the floor's p50 / p99 |
|--:|--:|--:|---|
| 100,000 | 96,000, and the rest refused | 126 | 43 / 225 |
| 417,000 | 160,000 to 350,000 | 210 and more | 85 / 282 |
| 833,000 | not run | | 98 / 380 |

| the median node | at 100,000 | at 417,000 |
|---|--:|--:|
| wait in the urgent line, ms | 18 | 16 |
| wait in the background line, ms | 276 | 300 |
| relayed routes, of a possible 380 | 320 | 346 |
| route changes a second | 125 | 55 |

- The turns had done their job, since programs no longer waited as long as the background did. But a mark took 40 s and more on 5.6 million objects, and stored objects rose to 6.8 times the live ones.
- The sockets' own counters showed why. **Every process sent on all its links,** two to five packets a second on each. A planner's 20 relays had only half of its packets. Routes were relayed most of the time, and each kept falling back to its direct link for a moment.

## Reproducing it

The earlier study missed it because its stalls were short and even, and it had 20 programs. This one has the routers alone, on 400 nodes and **120 programs,** with a round trip of 6 ms. A tenth of the processes run and stall for a mean of 40 ms each, and the rest for 6 and 3.
Each program asks 5,000 questions a second, and each node 1,500. With 40 programs nothing collapses: the urgent line must be full, so that the background has only its quarter.

One seed, in its fifth second. Each row adds to the last that was kept.

| | a node's question, p50 / p99 ms | a program's | changes a second: a node's | a program's | |
|---|---|---|--:|--:|---|
| before | 509 / 1,175 | 32 / 203 | 182 | 170 | |
| an answer to any ping since the last use will do | 511 / 1,207 | 33 / 198 | 188 | 188 | kept, with no gain shown |
| a relay gives up on a node only after 0.2 s | 333 / 891 | 32 / 186 | 111 | 116 | **kept** |
| a route stays on a silent relay until the next has answered | 313 / 891 | 31 / 167 | 83 | 98 | replaced by the row after next |
| a line of their own for links with relayed frames (`6d1c75af`; fourth second) | 671 / 1,855 | 35 / 235 | 190 | 158 | removed |
| take a relay without waiting for its ping | 91 / 311 | 32 / 164 | 66 | 123 | **kept** |
| all pass over a stalled relay for 5 s; tell only the node's senders | 143 / 397 | 32 / 158 | 39 | 33 | for programs only |
| answer a relay on our own link to it | 102 / 281 | 28 / 158 | 31 | 12 | **kept** |
| nodes go back to their relay at once | 68 / 261 | 28 / 149 | 57 | 13 | **kept** |
| keep a poor relay if the next two are no better | 67 / 235 | 28 / 133 | 49 | 5 | **kept** |

- **The ping's answer waited in the lines that the relay was to shorten.** Four hops of 400 ms is longer than a relay went without seeming silent, so routes left as fast as they came.
- When a node stalled, all 20 of its relays told everybody who had ever sent through them, and all 520 turned to the one machine that could least bear it.
- Each pair of nodes had two connections in line, one for questions and one for answers and pongs. Now TCP's acknowledgements go alone more often, which the simulator does not count. One connection for both directions would save those too.
- The last row came from `RelayGroupsTest`. After a stall of its own, a sender found all 20 of a group slow, pinged them all, and went direct.
- The cost: a cut between a relay and a node is now noticed after 0.2 s, as that of a direct link is, and not 30 ms.

**Wrong guesses.** On seeing the run I was sure that pings kept themselves going, since a link stayed awaited whenever a pong came after the next ping had left. That was so, and mending it changed nothing.
Putting relayed frames first seemed obvious too. It starved the pongs, and so made more relays seem silent.

## One slow shard refused work for all

The commonest refusal was "this program has begun more transactions than another shard can finish in time". A commit that waited for any shard counted at every shard, since it might have begun anywhere. Among four shards that is right. Among 400 on such machines there is always a slow one.

Now it counts elsewhere only if the shards that are behind get an eighth of the program's requests. With one of 32 simulated nodes made 500 times as slow, 3,057 of 12,000 replans were done before, and 11,469 after.
I first thought of using their share of the outstanding requests. But on a quick network one stuck shard soon holds most of those.

## The second question for machines

It is written before they are borrowed. **Do routes now hold on those machines, and is the whole rate done?** The simulation has no tunnel that takes a third of the processor, and was tuned to one run. The layout and commands are the same, but the steps last 40 s.
The build also has the home's copies, gathered reports and the new client, so the rate will not say what routing gained by itself. The lines' waits and the route changes will. The floor runs first, on the same machines.

### The answer: routes hold, and 99.2% of the rate is done

It ran once, at `5845e481`, and took 118 core-hours. **These machines were better than the first run's:** their hosts took 7% of a node's time and almost none of a planner's, and the floor was two thirds of the first. So the two runs are no fair comparison.

| offered a second | done | p50 / p99, ms | the floor's | urgent wait | background wait | relayed routes | a node's changes a second |
|--:|--:|---|---|--:|--:|--:|--:|
| 100,000 | 99,954 | 16 / 314 | 17 / 156 | 0.4 | 2.6 | 1 | 9 |
| 417,000 | 413,816 | 67 / 2,179 | 54 / 172 | 5.0 | 25 | 356 | 44 |
| 833,000 | 826,279 | 73 / 472 | 62 / 205 | 6.3 | 19 | 359 | 32 |

The waits are the median node's mean, in ms. The worst node in a hundred waited 27 to 220 in the urgent line. Nothing was wrong, and the audit passed. At the full rate 574,000 a second won, the nodes used 158 cores and the planners 52.

**It is not clean,** by the mark that was set:
- 0.8% were refused. Most of the refusals that the bench printed named shard 150, in every step. I take it to have had the hottest order, which with so few orders gets 1.4% of all replans, but did not check.
- The slowest 1% of the first two steps waited 0.7 s for blanks.
- Eleven nodes were at some time found much slower than their peers, and lost their leads. Shards were also moved for their load.
- **Cycles took 17 to 25 s, on 5.6 million objects,** and by the second step at least four of 13 had been abandoned. Stored objects reached 20 times the live ones. For most of a mark only a few shards were still sending, each 5,000 to 20,000 marks a second.
- The bench's own report, with the planners' lines, was too large to fetch and was lost.

A leader had at most 16 short batches of marks in flight, so eight slow destinations could take every place. Both windows now have a place more for every four destinations.
With `simulate --scale 200 --network tunnel --round-trip 6 --rate 300 --orders 512 --stalls 40 --stall-gap 300`, one cycle took 3.9 s where it had taken 4.6, and at a tenth of the load 0.57 s against 0.73. That is one cycle of one seed, and it has not run on machines.
