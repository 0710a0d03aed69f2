# Deep graphs

**Decision.** When a mark has gone 64 hops in a row, shards sample waypoints and probe between them, and one shard follows the shortcuts in its own memory. Each object lets
only eight probes through. A cycle beside a chain of a million objects went from 364 s to 5.2 s, and a usual heap never starts it.
The rules are G12 to G14 in [docs/internals/collector.md](../docs/internals/collector.md#deep-graphs).

## The problem

A mark advances one network hop at a time. With 1 ms of delay each way, one live chain of a million objects, 30% of its links remote, made a cycle take 364 s in place of 0.2.
With memory for 1.85 times the live data, the heap then filled and stayed full. A shipment's history is just such a list.

The first design ranked the list by a random sample. In a model of graphs that stand still, it cut that chain's 298,230 hops to 893.

## What was changed in that design

Only the first of these was measured. The others were settled by argument.

**What bounds a probe.** Each was to have a visited set of its own and a limit of 8,192 visits. But a probe runs on many shards at once, so nobody can count its visits. And on a ladder, where a probe gets round a
waypoint by the other rail, the model made 16 visits to each object and 710,000 shortcuts.

| option | why not |
|---|---|
| a limit on hops | It must cover the longest gap in a chain, about 300 hops, which on a ladder or in tangled garbage is far too much |
| a budget that is split at each branch | A chain with a plan on each link halves it at every link |
| one owner for each object | On a chain that is linked both ways, neighbours' probes meet in the middle, and neither arrives |
| **the first eight probes at each object** | Chosen. It bounds the visits, the shortcuts and the memory together, whatever the graph. A waypoint gets shortcuts from its eight nearest neighbours, and where those are all on one side, the mark walks that one gap |

**A shard is the hub, not the coordinator.** A shard's leader can already send marks and have them acknowledged. The coordinator and the termination test did not change at all.

**Depth is counted, not guessed from time.** In a large heap, shards that have finished also sit waiting for a trickle of marks. Probing there could cost eight visits to every object that is left.
So a batch of marks carries a count of hops, which only an idle shard adds to. It costs a byte in a frame.

**A probe passes a waypoint that is under four hops away.** Otherwise each small ring of garbage with two waypoints has a shortcut to report. That would be hundreds of thousands on 400 nodes, crowding out the useful ones.

## Wrong guesses

- **A probe's print was first a byte**, on the reckoning that two probes seldom meet in a chain, and collide in only one meeting of 255. But every probe meets another: at its goal, which has that waypoint's own print.
  So one shortcut in 255 was lost, about 37 on the chain, and the mark walked each of those gaps in turn. The simulator's graphs of 20,000 objects had too few waypoints to show it. With a million, on a crowded machine, a cycle had not ended
  after 20 s. Counting the waypoints that the hub heard of and had no shortcut for gave 1 in 170. Prints are now 16 bits.
- **A new round began after 2 s without probes**, if the mark was still going. It threw away a hub that was working through those gaps, twice in one cycle. It now takes a walk of 255 hops as well, or eight times as long.

## Numbers

`./driftwood bench --plain --delay 1 --rate 2000 --planners 1 --warm-up 0 --seconds 30 --orders-per-node 5000 --chain N --chain-shape SHAPE`, once each, on four nodes. The machine had five times as much work
as it has cores, so the round trip was 5 to 7 ms, not 2. The runs are in [results/deep-graphs.csv](../results/deep-graphs.csv).

| | objects | before | the longest cycle | target |
|---|--:|--:|--:|--:|
| a chain | 1,000,000 | 364 s | 5.2 s | 15 s |
| linked both ways | 1,000,000 | 364 s | 5.1 s | 15 s |
| a ring that alternates between two nodes | 100,000 | 78 s | 3.8 s | 10 s |
| a ladder | 1,000,000 | | 6.6 s | 30 s |
| a plan on each link | 1,000,000 | | 3.2 s | 30 s |

On the usual heap, the nodes' processor time is the same within about 2%. The commit that added shortcuts (a50d96b7) and its parent ran side by side three times, with `bench --plain --orders-per-node 50000 --rate 10000 --planners 1`. Replans for
each second of the nodes' processor time were 8,946, 6,743 and 6,980 before, and 8,743, 6,760 and 6,912 after. The collector's slices took 0.048, 0.048 and 0.058 of a core before, and 0.061, 0.067 and 0.049 after.
That is wall time on a crowded machine, so a rise of a fifth in the collector's own time is not ruled out.

In the simulator, with exactly 1 ms each way, 20,000 links of each shape take 0.3 to 0.5 s.
