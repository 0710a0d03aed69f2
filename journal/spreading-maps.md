# Spreading a map over new shards

**Decision.** `map.spread()` and `driftwood spread` copy each tree's surplus leaves to the shards that lack their share, one transaction for each. Nothing is stored about a spread, and the protocol does not change. `MapSpreader` and `LeafShares` have the details.

**The problem.** A new node takes over replicas by itself, but its own shards start empty, and objects stay in their shard. After growing from three nodes to six, the new shards answered 0.14% of a planning service's requests.

## Options

| option | |
|---|---|
| `migrate` each leaf | Its forwarder ties the leaf to where it was made, for good. Not built |
| Send each hashed leaf to its stretch under the new number of shards | It needs no count. But from three shards to six it moves five leaves in six, and from 400 to 401 nearly all. Not built |
| **Count by shard, and move the surplus** | Two passes over the branches, in constant memory. It moves the least that can be |
| Copy the values too | A copy is a new object, so handles, `compareAndSet` and `expect` would see a change that nobody made. It is offered only with the user's function |

- The surplus is taken evenly from all keys, in runs of four. The first leaves would have been a sorted map's coldest.
- A mutable value never follows its key, and to read it from another shard takes a transaction. So such leaves stay, unless the user gives a function.
- Two spreads that began at different times would each move the whole surplus, so they take the turn that index builds take. An `open` that has to build an index therefore waits for a spread.
- The design said that `Spread.place` would undo the moves, and that narrow leaves must split in place. It does not: it deals new leaves evenly over all shards, which is how a growing map reaches new ones unasked. It is unchanged.

## When `status` says that it is due

Sizes alone can't tell, since values stay behind and the new shards may look nearly empty long after a spread. So sizes only decide whether to look. If all is well and a shard has under a quarter of the mean number of objects, the command joins as a program for two seconds at most, and samples 64 branches of each map among the first 200 roots.
One new shard among hundreds may be too few for that sample, and it then says nothing. The nodes' own status, and so the metrics, don't have this notice.

## What it gains

`./driftwood planning --jobs growing --nodes 3 --seconds 10 --warm-up 5 --settle 20`, once, on eight cores of a busy machine, with 200,000 orders and 1,000 replans a second:

| | |
|---|--:|
| leaves moved, of 29,657 | 15,161, in 9 s |
| the new shards' part of the requests, 20 s later | 42.4% |
| calls that failed, while growing or after | 0 |
| p99 from the first new node until the measured seconds, and in those | 45 ms; 15 ms |
| requests for each replan | 7.1 |

It can't reach half, since the voyages are plain objects and stay. A replan takes two requests more than on four shards: it meets more shards, and an order that has not been put since its key moved is a second request away.

**Not done.** Lists, plain objects and maps with no name are not moved by the command. The rewrite runs on the caller's thread, 16 values to a transaction, and was not timed.

## What the simulator catches

Programs spread maps beside every other call, under faults. It catches `moved-leaf-not-retired` at seed 11, and `moved-leaf-drops-tag` at seed 78. It does not run the rewrite, which `SpreadTest` does without faults.
