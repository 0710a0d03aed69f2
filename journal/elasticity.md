# Using the nodes that are added

**Decision.** Only whole members move. A node's memory is a pool from which its shards draw their limits, members are balanced by memory
and by bytes, and a new object goes to another shard when the one that it would prefer is short of room.

## The problem

A shard's limit was an equal share of its smallest node, nodes were balanced by their count of members, and an object went where it was told.
So new nodes got new, empty shards, while the old ones stayed full and refused whatever belonged near their objects.

`ElasticityTest` fills real nodes of 24 MiB until the first refusal. These are parts of what the nodes could hold, one run each. The mix is of
`near`, `anywhere`, a transaction's default place, a list and a map, in equal numbers of calls.

| | before | now |
|---|---|---|
| three nodes, everything `near` one object | 33% | 102% |
| then a fourth, with `near` and transactions | 25% | 98% |
| three filled to 82% (or until refused) and doubled, the mix | 29% | 95% |
| the same, with only a map's buckets, which grow in place | 50% | 99% |
| three and one of 15% of their size, the mix | 30% | 94% |
| one of four returns with a sixth of its memory, the mix | not run | 95% |

In a second run, all at once on a crowded machine, the map's buckets were refused at **78%**, and the rest at 94 to 100%. See [bugs.md](bugs.md).

The 102% was real, and has been [mended](#handing-memory-over).

## Options

The first two were weighed on paper.

- **Migrate objects** from full shards to empty ones. It would spread the requests for old objects too. But each leaves a forwarder for as long as
  anything points to it, on the very shard that is full, and they would pile up with each change of size.
- **Split a shard.** A reference names its shard, so every reference to half of its objects would come to mean something else, in every
  shard, program and mark.
- **Move whole members, and steer new objects.** No reference changes, and Raft already does the moving. Transactions have made nearness a matter
  of speed, so a place can give way. Chosen. What it gives up is that a shard's objects are served by one leader for as long as they live.

## The parts

**Limits** (`MemoryShares`). A shard gets its size, a quarter more if its nodes can afford it, and then a max-min fair share of the rest. While no shard has outgrown its
share, limits don't depend on sizes, so garbage causes no new maps. The headroom is a quarter since the collector runs without rest beside a shard that is 90% full.

**Steering** (`ShardSelector`). The map says only whether a shard is roomy, crowded or full. Sizes would have needed a new map at every heartbeat. A
shard is crowded at three quarters, before it would begin to borrow, so that shards stay of a size. That matters: one shard of 120 among four nodes of 160 leaves at most 180 of
the 213 that they could hold, however it is placed. A refusal also sends a call elsewhere at once, since a map is up to a second old. A map's bucket on a full shard splits early.

**Placement** (`Balancer`, `MemoryBalancer`). Counts in proportion to memory come first, but no move may waste memory. If 7% would still go unused, a member moves or
a shard is added. Then large members go from full nodes to empty ones, and the counts bring small ones back. Exchanging the two at once was rejected: the small one
would have no room on the full node for as long as the large one took to copy.

The wrong guess was that simple rules would keep those moves from undoing each other. `CapacityTest` fills a cluster that obeys at once, with 3 to 11 nodes of 24 to 320 MB:

| a large member moves if | random clusters in which the planner never rested |
|---|---|
| it and a small one coming back would narrow the gap, and keep the capacity | one, within the first 100 |
| and, where the small one is not sure to come back, it keeps the capacity alone | 11 of 3,000 |
| a **rehearsal** of it, and of all that the counts then do, ends more even with no less capacity | 0 of 3,000 |

The planner is a pure function, so it can be run ahead. With the rehearsal those clusters were refused at 95% of the ideal at the median, 91% at the first percentile, and
85.7% at worst. Doubling 500 nodes that are 82% full takes 1,002 copies, and leaves them 27 to 55% full, with six partners in place of two.

## Handing memory over

Limits added up to no more than a node had, but sizes are a heartbeat old. A shard could have used room that the same map gave to its neighbour. `ElasticityTest` failed at its bound of 105% of a
node's memory, and the bound was raised to 115%, which was wrong. It is 105% again.

| option | |
|---|---|
| Let each member refuse growth, as it does for its disk | A leader goes by a majority, so a small node among large ones would have no say. Not built. |
| Wait until every node has seen the latest map | In a large cluster there is nearly always a newer one. Not built. |
| **Each leader reports the limit that it is working to** (M5, `MemoryHandover`) | Chosen. A higher limit, or a move that can wait, is held back while its node's room is still promised to another. A leader reports a new limit at once. |

At first only the moves that lacked room were held back. The next plan then began from another placement, and in `CapacityTest` the planner never rested. Now all wait, or none.

## A node that returns smaller

It used to load everything, and shed afterwards. A log does not say how large its state is, so `RestoreLimit` loads members until they no longer fit, and then drops the state of the largest from memory. Its files
stay, and it takes part in a recovery. Such a member is never promoted, so the planner had to be allowed to move a member of a shard that lacks only that one. To leave it unloaded for good was
turned down: the shard would have two voters, and the member's log would keep the node's from ever being trimmed. So after 30 s with nowhere to go it is loaded.

## Spreading requests

Old shards that are small and busy gave the planner no reason to move anything, so added nodes stood idle. `LoadBalancer` exchanges a busy member for a quiet one of the same role. A single move
would have been undone by the counts. An exchange must also even the data, or leave it too even to be spread, so neither of the other balancers has anything to undo: in `LoadBalancerTest` the planner comes to rest in
1,000 random clusters. That a follower costs half of a leader is a guess.

With real processes, three nodes took 18,000 writes a second on 300 old objects, and three were added. Within 10 s the new ones led the three old shards, and the old ones only followed. No call failed meanwhile,
and the counters' sum was right. That is one run, on a crowded machine, so latency was not compared.

## What a move costs the programs

`./driftwood run tools/MeasureGrowth.java` doubles three nodes of 160 MiB that are 82% full, under 2,000 writes a second. The data had spread 5 s after the
new nodes joined, and no write failed. The machine was busy with other work.

| | p99 before, ms | while members moved | longest, while they moved |
|---|---|---|---|
| at first | 4.7 / 5.8 | **15.0** / 5.7 | 27 / 20 |
| with moves that take a shard's leader made last | 5.3 / 3.0 / 4.4 | 4.5 / 5.2 / 7.1 | 8 / 10 / 16 |

At first all three old shards changed leader, for no gain. The runs are too few, and too noisy, to say how much of the difference that made. Shards of gigabytes, and a load near
the cluster's limit, were not measured.

## Limits

- A shard has one leader, however busy it is. Requests are counted, not weighed, and nodes are taken to have equal processors.
- One shard can take nearly all of its nodes' memory, if programs insist on it, and may then fit on no other node. `shard-cap` bounds that. The tests of
  a dead program set it, since they need a shard that is tight.
- The rehearsal assumes that sizes stand still, and that moves end in the order in which they began.
- With 1,000 nodes a plan that changes nothing takes 5 ms of the coordinator's second thread, and 50 ms if nodes of two sizes leave it moves to try and reject. A `status` makes one too.
