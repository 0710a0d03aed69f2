# Keeping routes through relays

**Decision.** The urgent line gets three turns in four, however old the other's links are. A link's patience counts its last wait in line, and leaves out a stall of our own.
Pings, pongs and links to relays were **not** made urgent, since that made programs three times as slow. All figures are simulated, from one seed, as p50 / p99 in ms.

**The problem.** [At full size](full-size.md#why-the-rate-is-missed) reads took 130 to 150 ms at any load. A background link went first once it was 20 ms older than the urgent one, so when a node had hundreds of them in line,
programs waited nearly as long as they did. Late pongs then had programs leave their relays, which made more links.

## Routers alone, on 400 nodes

A whole cluster of 400 was too slow to steer by, so a scratch variant of `RelayGroupsTest` ran only the routers, on the tunnel. Each node sent 4,500 frames a second to the others, and 20 programs each asked 10,000 questions.
Every process ran for a mean of 3 ms and stalled for 2.5, or once in 600 times for 40. That puts the budget at its least, as on the real machines. All begin direct, which is the state that a collapse leaves.

| | a question, at 0.5 to 1 s | at 1 to 1.5 s | at 1.5 to 2 s | urgent wait, worst half second | programs' route changes in the last | nodes' |
|---|---|---|---|--:|--:|--:|
| before | 43 / 185 | 40 / 175 | 17 / 85 | 17.8 | 2,662 | 37,312 |
| only three turns in four | 20 / 91 | 18 / 75 | 15 / 58 | 0.8 | 3,153 | 96,810 |
| only patience that counts the line | 39 / 148 | 22 / 118 | 16 / 96 | 14.6 | 2,019 | 27,393 |
| only leaving out our own stall | 39 / 139 | 30 / 152 | 16 / 81 | 17.2 | 1,795 | 21,666 |
| **all three** | **23 / 91** | **17 / 61** | **14 / 69** | **0.6** | **2,144** | **26,952** |
| and pongs urgent, to those for whom we relay | 22 / 67 | 18 / 57 | 16 / 92 | 1.4 | 1,665 | 18,989 |
| and also links to relays, and pings that go alone | 27 / 364 | 43 / 109 | 44 / 117 | 11.9 | 3,219 | 55,819 |
| all three, but one background turn for each round of the urgent line | 20 / 64 | 16 / 77 | 14 / 78 | 0.8 | 1,606 | 32,179 |
| that, with such pongs and links to relays urgent, and fewer pings | 23 / 79 | 30 / 176 | 34 / 263 | 6.5 | 2,309 | 44,476 |

- **The turns alone unsettle the nodes' own routes,** whose pongs now wait longer. Patience that counts the line mends that, so the two belong together.
- **The plan was to make pings and links to relays urgent.** A node's links to relays are half of all that it uses, so the urgent line then holds nearly everything, and [the gain of putting programs first](routing.md#programs-first) is lost.
  Each of its turns also comes out of a background line that is still long, whose wait rose to 72 and 189 ms.
- Urgent pongs alone save a third of the changes and double the urgent wait. Programs were no quicker, so they were left out.
- One background turn for each round needs no number at all, and did as well here. But these nodes had few urgent links. With 25, as among 120 planners, marks would get a 26th of the turns. `LinesTest` holds the quarter.
- **No lasting collapse was reproduced.** The old rules recover too, half a second later.

## A whole cluster

`./driftwood simulate --scale 100 --network tunnel --orders 256 --millis 400` has no stalls, and lines of 100 at most, so it shows the cost more than the gain.

| | warm-up | steady | after the burst | background wait then | nodes' routes relayed then |
|---|---|---|---|--:|--:|
| before | 43.3 / 83.9 | 37.4 / 65.6 | 36.4 / 61.7 | 11 | 78% |
| these three rules | 30.5 / 78.6 | 30.5 / 64.7 | 35.8 / 65.0 | 18 | 41% |

Background links wait longer, and nodes take to their groups more slowly. That was not traced; the pings that try a relay out wait in four background lines. On a network without a budget nothing waits, so only the rule on stalls applies.

## The question for machines

[The answer was no](relays-through-stalls.md). It was written before any was borrowed. **Is the collapse gone?** Do 400 nodes with 2,000 orders each do the whole of 100,000, 417,000 and 833,000 replans a second, for a minute each, with no urgent link waiting over 10 ms for its turn?

One machine can't say. The simulator has never shown the lasting collapse, and the real tunnel's delay has little to do with what a process sends. The run also tests [the rule for when there is a budget](congestion.md), which has not met a real slow network.

**The smallest cluster** is that of the failed run, since sharing machines may have set it off: 200 machines of 3 cores with two nodes each, 45 of 3 cores with two planners, 10 of 4 with three, and one for the bench. That is 778 cores.
With so small a heap it should take 12 minutes, or 160 core-hours. Build first, and try the commands on one machine: they are [that run's](../results/clusters.md#the-full-size) with changes, and have not been run in this form.

```sh
# Twice on each machine for nodes. Then once, on a seed's machine.
./driftwood node --cluster r --listen 0.0.0.0:$PORT --advertise $HOSTNAME:$PORT --host $HOST --zone $ZONE --seeds $SEEDS --data $DIR --insecure \
    --memory 3g --process-memory 5600m --disk 10g --loops 1 --election 2s --http $HTTP
./driftwood init --cluster r --seeds $SEEDS

# On each machine for nodes, for each of its two, throughout.
while sleep 5; do date +%s; curl -s localhost:$HTTP_PORT/metrics | grep -E '^driftwood_(line_wait|relayed_|routes|route_changes)'; done > routing-$PORT.txt

# On each machine for planners, with 3 where it has 4 cores. Then on the bench's.
./driftwood bench --seeds $SEEDS --join --planners 2 --planner-jvm=-Xms2500m --planner-jvm=-Xmx2500m
./driftwood bench --seeds $SEEDS --planners 0 --remote-planners 120 --zipf 0.8 --orders-per-node 2000 \
    --step rate=100000,warm-up=15,seconds=60 --step rate=417000,warm-up=10,seconds=60 --rate 833000 --warm-up 10 --seconds 60 --p99-limit 3000
```

Then stop the nodes, and run the [program that sends only a replan's packets](../results/earlier-scaling.md) in the same 520 places, for the floor. It is not in this repository.
Its variants are `rate=250`, `rate=1042` and `rate=2083`, each with `frozen,once,group=20,budget=4000`.

| if | then |
|---|---|
| the whole rate is done, the audit is right, and no node's `urgent` wait is over 10 ms after the warm-up | It is cured. Report the `background` wait too, which 20 links at a quarter of the least budget would put at 20 ms |
| `driftwood_route_changes_total` keeps rising while the relayed share falls | Relays are still being left. Try moving a silent relay's routes to the next relay, and urgent pongs |
| routes hold, and the urgent wait is long | There are too many urgent links for the least budget |
| the timeline has a spike about 2 s into a step, and another 16 s later | Those are the trials without a budget |
| nothing is relayed or waits, and calls are slow | The queue was not seen. Run again with `-Ddriftwood.grouping=always` |

With 2,000 orders for each node, Zipf 0.8 makes the hottest orders far hotter than Larchmont's, so expect more conflicts. The bench does not record a planner's `RouteStats`, so planners' routes show only in the nodes' `driftwood_relayed_frames_total`.
