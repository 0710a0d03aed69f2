# Saving packets where they are scarce

**Decision.** A process that has a budget of packets also saves them: it defers deliveries and short batches of marks, and pings seldom (N8, N9). A host's nodes share a budget, and a link to a swamped node rests between packets (N2, N10).
A program takes no relay while its frames fit its budget. A home asks who leads at only a few late shards, and looks only at the queues that have changed.

Among 400 simulated nodes at 100,000 replans a second, a node sends 1,930 packets where it sent 3,480, and its loop is 9.6% busy where it was 16.2. **The target of 0.15 of a core is missed, and [on machines](#on-machines) little of that gain showed.**
Outside that section every figure is simulated, from one seed unless two are given. Times are p50 / p99 in ms.

## The count

[The program](scarce-packets/census.patch) counts each packet under the last frame in it that is not the router's. It runs whole nodes and planners on the simulated tunnel, at 80 µs a packet. Every process runs for a mean of 6 ms and stalls for 5.
Cycles are off unless a row says otherwise. Each window is 0.2 to 0.6 s, and begins 1.2 to 2.3 s after the load does, so it still has some first contacts between planners and shards.

| a node's packets a second, among 400 | no load | 100,000 | now | 833,000 | now |
|---|--:|--:|--:|--:|--:|
| for programs: replies, and relaying | 0 | 1,430 | 650 | 1,990 | 1,700 |
| deliveries, and their acknowledgements | 0 | 780 | 670 | 1,430 | 760 |
| pings and pongs, alone | 10 | 770 | 100 | 270 | 370 |
| replication, with heartbeats and confirming reads | 27 | 480 | 410 | 320 | 300 |
| who leads, and the answers | 0 | 0 | 90 | 200 | 20 |
| **all** | **47** | **3,480** | **1,930** | **4,210** | **3,150** |
| its turns; its syncs | 72; 0 | 2,830; 570 | 1,370; 540 | 1,060; 470 | 1,060; 520 |
| its loop is busy | 0.3% | 16.2% | 9.6% | 20.4% | 18.2% |
| a planner's packets, and the pings alone among them | 35; 0 | 2,050; 390 | 2,170; 0 | 3,040; 40 | 3,010; 0 |
| a replan | | 46 / 109 | 29 / 79 | 92 / 349 | 89 / 179 |

The real nodes sent 4,300 and 5,000, with cycles and hand-offs. Only the last column has two nodes to a budget. The old build was still working off the rise to 833,000, so its p99 there is not a steady one.

**The wrong guess was that the cost does not depend on the load.** With none, heartbeats, ticks and polls are 47 packets and 72 turns, so they were left alone. At a light load every frame is a packet, fourteen for a replan,
and a budget that is always spent caps that. It looks flat only between those two rates.

**The causes.** All saving of packets was off wherever there was a budget, since [convoys had done harm there](dear-packets.md#wrong-guesses). So the networks that needed it most had none.
Programs took relays at a quarter of their budget, where frames share no packets and a relay only doubles them.

And there was a storm. A home asked two followers who leads, fifty times a second, for each delivery that was 100 ms late. Through relays and lines, that is an ordinary round trip. Among 256 nodes whose load rose to 1,000 each,
a node sent 4,900 such questions a second and 5,500 answers, twice its deliveries' frames. Replans took 86 / 203 in that stretch, and now take 71 / 133. Both builds then settle at 66 / 120, with 3,870 packets and 3,050.

## What each change gains

These are from [a prototype with a switch for each](scarce-packets/prototype.patch), on 100 nodes at 250 replans a second each.

| without | packets | turns | busy | a replan | |
|---|--:|--:|--:|---|---|
| nothing | 1,400 | 1,030 | 7.6% | 25 / 64 | |
| everything | 2,700 | 2,600 | 14.1% | 39 / 86 | |
| deferring deliveries | 1,860 | 1,160 | 8.8% | 25 / 63 | |
| programs going direct | 1,840 | 1,040 | 8.5% | 36 / 84 | The old rule leaves futile groups after 2 s, and tries them again each minute. This window is in such a try |
| feeding the third member every 40 ms, and not 10 | 1,500 | 1,070 | 8.0% | 24 / 62 | 560 syncs, against 510. It is now every four round trips, up to 40 ms |
| timers that follow the acknowledgements | 1,490 | 1,070 | 7.9% | 25 / 65 | |
| the budget of pings | 1,480 | 1,080 | 7.9% | 25 / 64 | |
| pinging a relay every two round trips | 1,420 | 1,070 | 7.7% | 25 / 63 | Few are in use here. Planners that all used relays sent 45 lone pings a second with it, and 317 without |
| spacing turns, without groups too | 1,410 | 1,660 | 9.1% | 23 / 62 | |
| deferring marks, with cycles back to back | 1,970 | 1,030 | 8.8% | 28 / 67 | Against 1,650 and 27 / 66. A cycle takes 0.89 s, against 0.83, and 0.77 with everything off |

**A host's budget** is one and a half of a process's. At 2,083 replans for each of 100 nodes, two to a host, it took a node from 3,170 packets to 2,720, and a replan from 58 / 107 to 61 / 107. In that run planners were cut by mistake too.
It is for the machine's sake, and the simulated stalls don't depend on what is sent. [On real machines](hundred-machines.md#tried) 3,000 was no slower than 4,000.

**Five nodes to a machine,** as in [the run that failed](swamped-machines.md#on-1000-nodes): 300 nodes at 50 replans a second each, with 200 µs for a packet. In the 3 s after a mark began, replans took 235 / 979 and then 616 / 1,738,
and the mark did not end. Now they take 48 / 211 and 45 / 210, and a cycle 1.4 s. That is of all the changes together.

**Resting a link.** Two of 64 nodes had their packets made over four times as dear, under 1,000 replans a second for each node. Their own budgets fall, but half of their packets come in.

| seeds 1 and 2 | their tunnels' waits after 1.2 s, ms | p99 in the first 1.2 s | in the next | missed |
|---|---|---|---|---|
| everything off (seed 1) | 139, 165 | 214 | 1,069 | 86 |
| all but the rest | 183, 81; 74, 143 | 258; 287 | 1,222; 894 | 452; 0 |
| with it | 29, 17; 0, 59 | 603; 426 | 412; 404 | 4; 61 |

The queues are short in both seeds, and the misses show nothing. In an earlier run, whose two nodes were less slow and were so from the start, it made no difference.

**The outbox.** Any news had the home go through every queue with something unacknowledged. Now that is done 50 times a second, and not in each of about 1,000 turns. In a profile of the simulation at 833,000, that went from 16% of the nodes' code to 6%. Those two windows differed, and a simulation's caches are colder than a node's.

**The ration of questions** was added after a start at 400 nodes still had 2,100 a second, since the timers follow only once acknowledgements have come. It was not timed apart from them.

## On machines

These are 100 real nodes, two to a machine, with hand-offs and with cycles back to back. Each build ran once, and the new one has other changes too.

- At 2,083 replans a second each, a node took 0.57 of a core **before and after.** It sent 4,550 packets, since replication and links that hold 32 KiB keep to no budget. That was 14 MB, which the tunnel cuts into small segments, and no budget counts bytes.
- At 250 each it took 0.42 against 0.44, of which the JIT had 0.09 and the loop 0.28. It sent 2,690 packets in 3,090 turns, so a turn cost 90 µs.

Turns that were spaced would be 2,000 at most, so either the nodes often saw no queue, or the turns were the mark's slices. For the first, **a node now spaces its turns wherever packets are dear and its round trips are over 1.5 ms.**
Simulated on 100 nodes at 250 each, with few stalls, that takes 3,860 turns to 1,760, and the loop from 17.3% busy to 11.7. A replan goes from 8.7 / 16.9 to 9.8 / 18.1. It has not run on machines.

The busiest relay passed on five times the mean's frames, presumably because programs keep a relay until it stalls, and so gather at those that don't. That was left: to send them back to their columns would load the poorest machines again, and [have them change routes more often](slow-machines-routes.md).

**Four nodes on one quiet machine** ran in turn with `--plain --rate 150000`, at `1581c883` and `4e99f3c7`. Before, they did 25,800, 27,600 and 26,400 replans for a second of the nodes' processors, at a p99 of 5.8, 5.0 and 5.2.
After, they did 25,800, 28,100 and 26,900, at 6.0, 4.6 and 6.1. So the cost is the same, and three runs can't tell the p99s apart. Each build's second run stored over 1.5 times its live objects, on a heap of a fifth of the usual size.

## Rejected

- **Deferred deliveries that also wait for the last acknowledgement.** It saves over a quarter of their frames at the full load, and no packets or time.
- **A delivery waits 10 ms for an entry, and not 2.** It saves 4% of the syncs.
- **[Pongs that wait for deferred frames](scarce-packets/riding-pongs.patch).** Among 144 nodes that saves 3% of the packets, and routes change five times as often.
- **[Resting every link](scarce-packets/resting-every-link.patch),** for as long as the usual queueing. A planner sends 1,650 packets and not 2,420, and a replan takes 89 / 176 and not 81 / 163. Only machines can say whether that pays on a starved planner.
- **Deferring for 50 ms at a hop.** It saves 6% more packets, and readers by handle would wait for it.
- **A message by which a swamped node sends its senders to relays** was not built. What came direct from hundreds of others was marks and deliveries, which now go by relays anyway. And a sender can see for itself that a link is slow.

## Two older mechanisms, by themselves

Both are kept. The runs are of 40 nodes at 2,083 replans a second each.

- **The lazy third member on a quick network,** with stalls of 2 ms ten times a second: 7,730 packets and a loop 48% busy, against 10,330 and 56%. It costs 2.5 / 7.1, against 2.3 / 6.5.
- **Lifting the budget on trial.** With a round trip of 1 ms, 4.5 s after a queue that lasted half a second, replans take 5.2 / 6.8. With a fixed hold of 16 s they take 6.9 / 9.7.

## What it costs, and what is left

- Where packets are scarce, an object is deferred even if readers have been waiting for such objects. At a light load a hand-off may take 40 ms longer. The simulated planner has none.
- There a lost delivery is repeated after up to 0.8 s, and not 0.2. A new leader of its destination is found up to 0.3 s later, or with the repeat if many are late.
- A relay's silence is noticed up to four round trips later.
- At 100,000 a second, 1,060 of a node's packets are replies and replication, which somebody waits for. Deliveries and their acknowledgements are 40 frames a second on each of 38 links, too few to share much.
- Programs don't know who shares their machine, and no relay limits how many it serves.
