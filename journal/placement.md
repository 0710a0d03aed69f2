# Placing shards

**Decision.** A greedy planner, which is a pure function from the map and the latest heartbeats to a slightly better map. A
join costs at most two copies, and leaves the nodes even to within one.

## The problem

Each shard needs three members on different hosts. Members and leaders should be even over any number of nodes, whether
they arrive one at a time or a hundred at once. A copy moves gigabytes, so none should be needless. And packets are the
scarce resource: a node whose groups have the same partners shares packets and fsyncs among them.

## Options (weighed on paper; only the last was built)

- **A ring**, with each shard on a node and the next two. A join costs two copies and each node has four partners. But
  the ring has no place for a dead node's shard, for hosts of different sizes, or for a node that is full.
- **Rendezvous hashing** needs no state, but is even only with many shards for each node, and we want very few.
- **A greedy planner**: a pure function from the map and the latest heartbeats to a slightly better map. It remembers
  nothing, so a new coordinator carries on, and it is tested without a cluster.

In order, it gives up unopened shards whose founders have restarted; replaces dead and draining members; places new
shards; and then balances hosts, members and leaders. A new shard prefers its home's partners to idler nodes, so nodes
that arrive together fall into **trios** that hold the same three shards. Leaders are evened along the shortest chain of
hand-overs, which moves no data.

The map is only a wish: each group's leader gets there by itself (R3). So a wrong plan costs copying and never data.

## What it achieves

Counted by `PlacementPlannerTest`, with one shard for each node and a cluster that obeys at once:

| case | copies | members and leaders on each node |
|---|---|---|
| 3 to 40, 100, 400 or 1,000 nodes at once | at most 2; two partners each if the count divides by three | within 1 |
| one node joins, at each size from 3 to 99 | at most 2, which is what it needs to have its share | within 1 |
| 99 nodes join 30 | 0 | |
| 100 random deaths, returns and joins, with 1 to 4 shards a node | | within 1 after each |

## Not making things worse

- A shard with no leader is left alone. It could not change its members, and the map would stop saying where its data is.
- A node that can't write counts as silent, since it acknowledges nothing.
- If more than a quarter of the nodes (and more than two) are silent, the grace period is ten times as long.
- Silence is timed on a clock that stops while the coordinator itself is paused, and starts again with each coordinator.
  Leases use the same clock.
- At most two groups are copied to a node at once, and only if they fit. Moves that can wait touch only groups at full
  strength, and wait until nodes have stopped arriving.
- A node that joins as another dies is its replacement, not growth. So placing waits until every node has been heard
  since the arrival, and an empty node is kept aside for each silent one until the grace period decides.
- A node is never filled past its limit, even to restore a third copy: running out of memory would take its other
  members too. `status` says when no node has room. A drained node is used if fewer than three others are left.
- A directory with a dead member and no spare node drops it, since a level-up waits for every member (R4).

## Memory

Shares were equal at first, and nodes were balanced by their count of members alone. [elasticity.md](elasticity.md) says why that
changed. A shard's limit has a cap of 3 GiB. When all of a node's shards near the cap and it has memory to spare,
*every* node gets another shard. Growing only the full one was rejected: its trio would soon hold two more members than
the others, and balancing would copy full shards to nodes that were about to grow as well.

Leaders are evened by their number, not by how full they are. So after a fault a node can come to lead only full shards, and then every node gets another, though many are empty.
With a cap of 400 KB, a cluster went from 10 shards to 35, of which 25 stayed empty. So does the planner alone, with five nodes that die and return in turn fifty times, and ten full shards.
It stops once a node's share is more shards than are full. To ignore a node that leads less than its share changed nothing. Not to grow while there are empty shards was rejected: a program
that places objects on that node would then be refused, with memory to spare.

## The coordinator's load

Heartbeats are never logged. They come four times a second up to 64 nodes, and more slowly beyond, so that the
coordinator gets about 256 a second at any size; a node whose members change reports at once. A map goes down a tree of
fan-out 8, and a node that the tree misses gets it in answer to its next heartbeat.

Measured with real nodes on an in-memory network and a made-up clock, all started together (one run each, on a busy
machine). Frames are those sent while idle, replication's and the collector's included:

| nodes | settled after | maps | map size | frames/s, median node | frames/s, coordinator | a `status` takes |
|---|---|---|---|---|---|---|
| 100 | 1.5 s or less | 4 | 6 KB | 57 | 387 | 0.6 ms |
| 400 | 3 s | 9 | 26 KB | 52 | 411 | 0.7 ms |
| 1,000 | 18.5 s | 37 | 66 KB | 49 | 417 | 2.9 ms |

## Limits

- Nodes are not balanced by traffic.
- Shards are never merged, so a cluster that shrinks keeps them all.
- Trios are not re-formed after repairs, so partners drift up to six for each shard that a node leads.
- At 1,000 nodes a plan or a `status` is one turn of a few milliseconds on the coordinator's node.
