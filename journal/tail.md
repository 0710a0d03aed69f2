# The tail at 100 nodes

**Decision.** Have a busy program confirm its own reads on a slow network too, touch a planner's heap before it starts, and leave routing's constants alone.
A replan went from about 53 / 138 ms to 46 / 136. The rest of the tail is the machines', and the targets of 40% and 25% of the old figures stay **missed**.

Times are p50 / p99 in ms, at 2,083 replans a second for each node, on machines of 2 cores whose network is a tunnel. Every run is in
[routing.csv](../results/routing.csv), and [clusters.md](../results/clusters.md#the-tail) says how. One set of machines differs from the next by more than most changes do, so variants
ran by turns, five seconds each, in one run.

## The problem

[Routing](routing.md) left us at 53 / 138 where the floor, a program that sends only the packets, had 36 / 84. Nobody knew why.

## Wrong guess: we send more packets

| packets for each replan | ours | the floor's |
|---|---|---|
| planners | 0.9 | 0.6 |
| nodes, with programs' frames | 2.0 | 1.9 at most, with the next row |
| nodes, with only deliveries and marks | 0.3 | |
| replication, by subtraction | about 0.7 | 1.0 or more |
| in all | 3.7 to 3.9 | 3.5 |

Both send what their budget allows. So there was little to remove, and a frame that is saved only makes a packet smaller.

## Where the time goes

**The machines are at their limit, though their cores look two fifths idle.** A real-time thread on a node's machine woke 5 to 15 ms late again and again, and those
stalls ended exactly on a beat of 100 ms. That is how a host enforces a quota of processor time, and its own work for each packet seems to count.

| a node's machine, in hundredths of a core | ours | the floor |
|---|---|---|
| busy, of 200 | 121 | 75 |
| the tunnel | 31 | 27 |
| the loop runs | 31 | 15 |
| the loop is ready, and waits for a core | 35 | 12 |
| taken by the host | 26 | 19 |
| share of the time in a stall of over 5 ms | 4.3% (2 to 7% on other sets) | 0.1% |

A replan makes about fifteen hops, so many meet a stall. Each hop also waits 1 to 2 ms for its link's turn, and a ping's round trip is 5 ms where the least is about 1.

**The slowest machines have the tail.** In the last run the slowest 1% had their longest request at nodes 99 and 100 in 33 to 76% of cases. The host took 89 and 44 hundredths
of a core from those two, and 22 from the median one. Each set that was traced had its highest numbers among the worst, probably since a slow machine joins last.
On that set the floor's own p99 was 155, and on two others 111 and 90.

**Planners were touching fresh memory.** For 25 s of one run all planners' loops were 85 to 95% busy, not 55, with the rise in the kernel, and p99 was 200 to 380. Their heaps
were growing from 0.5 to 3 GB, and in these virtual machines a page's first touch is slow. I then made the same mistake again, with a heap of 3 GB of which 1 was touched: 69 / 304 and 67 / 489, with
replans refused. A planner's options now touch the whole heap first.

**The floor was flattered.** Its 84 was the median planner's p99, and ours is of all replans. Counted our way, the floor's is 1 to 27% higher.

## Tried

| at 100 nodes, nine or ten seconds each | | |
|---|---|---|
| as it was | 50.3 / 121 | |
| **a busy program asks a follower itself** | **45.7 / 109** | Kept. It had been thought to cost a packet, but it shares a link's turn. The rest of the rows have it too |
| one entry in flight | 45.9 / 116 | |
| shards pass a busy program's reads on | 45.8 / 104 | Within the noise, as at 32 nodes |
| groups of 7, not 10 | 45.4 / 112 | |
| deliveries yield for 50 ms, not 20, and a relay gets 200 ms | 44.0 / 118 | Marks would be slower |
| a fixed budget of 3,000, and 4,000 for planners | 49.7 / 108 | Round trips fall from 4.9 to 3.4 ms, and turns take that much longer |
| all of those together, but for the groups | 54.8 / 138 | |

So the budget is near a flat optimum. At 32 nodes a fixed 2,500 cut the stalls from 5% of the time to 2%, and left latency as it was.

Giving the next turn to the link whose frames had waited most gave 60 / 210, in seconds that the planners' heaps also spoiled. It starved the links between nodes, which were then taken for silent.

## The choice of route at 32 nodes

It had seemed worse than either forced choice. By turns within one run it gave 39.2 / 92, against 40.1 / 92 direct and 41.0 / 92 through groups, and no process
used a relay. So it chooses direct, the three tie, and the earlier difference was probably the order of the runs.

## The three spacings beside the budget

| | | |
|---|---|---|
| A busy program's turns | **Removed.** | On a slow network the budget does the same. On a quick one it had never been told from none, and the bench ran without it. `Options.linger` remains. Its removal was not timed |
| A leader's entries (`SendSpacing`) | Kept | A plain window of two gave the same under load: 41.5 / 101 beside 41.5 / 102 at 32 nodes. But a lightly loaded leader then waits: in `PauseTest`'s scene with plans, 14 of 600 seeds had a call over 580 ms, against 9, and the test failed. So it did with three. A turn in the budget was not tried, as it would add two waits to each commit |
| Short batches of marks | Kept | A quick network has no budget. Without the ration, 100 simulated nodes had 3.5 / 7.4 against 3.0 / 6.5, though their cycles were quicker |

## What is left

- The floor's median is itself 37 to 40% of the old one, and its p99 a third or more. No protocol of this shape meets those two targets on these machines.
- A node's loop takes twice the floor's processor time, and that takes its machine over the quota. Less would help out of proportion.
- A slow machine keeps its share of leaders.
- In one run six members were moved in the first half minute of load, and p99 doubled for a second or two around the first. The other run had none.
