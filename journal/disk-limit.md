# The disk's limit

**Decision.** The log gets what is left of the disk after the checkpoints and a reserve for their successors, and takes no entry beyond that (S8, S9).
Checkpoints come sooner and go faster as that room is used. Spare files, or a file of zeros, hold the reserve. A shard grows no further than a
majority's disks allow, so the writes that make it smaller can always be logged.

## The problem

A node with 0.5 GB of objects used 3.1 GB of disk. Given 2 GB each, three of four nodes filled within 1.5 s of each other, and never recovered.
A checkpoint was due by the size of the state alone, and needed room that the log had taken.

Scaled down: four nodes, each on a tmpfs of its own, with 41 to 48 MB of objects each. The machine was shared, so the times are rough.

```
./driftwood cluster up --nodes 4      # with a tmpfs mounted on each node-N/data
./driftwood bench --seeds 127.0.0.1:7400 --orders-per-node 25000 --rate 6000 --seconds 25 --warm-up 3 --planners 2
```

| | disk | most used | replans a second | p50, p99 (ms) |
|---|---|---|---|---|
| before | 200 MB | all four full within 12 s, and still so 90 s later | none from then on | |
| after | 200 MB | 194 MB | 5,979 | 1.0, 6.8 |
| after, at a load average of 60 | 132 MB, about three times the objects | 128 MB | 5,968 | 1.7, 60 |
| the same | 2 GB | 721 MB | 6,030 | 1.7, 25 |

So three times the objects kept the rate, the median and the processor time (3.7 cores against 3.8). The tails are too noisy to compare, and
neither the highest rate nor a real device was measured.

That is three times the objects *with their garbage*, which is what `memory` bounds. Three times the live data is not enough for full speed: the node then offers 1.2 times the live data, and the collector
hardly rests. These are `bench --plain --nodes 4 --orders-per-node 50000 --node-memory 140m` for 20 s, with about 86 MB of live objects on each node, once each:

| `disk` | offered a second | done | nodes' cores | p99, ms | cycles |
|---|--:|--:|--:|--:|--:|
| none | 20,000 | 20,004 | 4.2 | 35 | 16 |
| 420 MB, three times `memory` | 20,000 | 20,005 | 4.0 | 39 | 15 |
| none, on a machine with four times as much work as cores | 10,000 | 8,451 | 1.1 | | 3 |
| 260 MB, three times the live data, at the same time | 10,000 | 9,354 | 1.5 | | 21 |

Both of the last two were overloaded, so only their cycles say much. The highest rate is still not measured.

## The options

Only the last two were built. The others were turned down by reasoning.

| | |
|---|---|
| A lower threshold for checkpoints | It bounds nothing: a burst, a slow checkpoint or a follower that is behind still fills the disk. |
| Delete the old checkpoint first | R8 forbids it. |
| Keep a margin of free space | Anything else on the file system can take it, other nodes included. |
| Have the directory lower a node's memory as its disk fills | One node's full disk would refuse allocations that the other two can take. |
| Bound the log, and hold a reserve | It got through the case above, but **failed** with real processes when a filler took the rest of each disk. Garbage grew the state to 56 MB on a disk that now had 101. No entry could then be taken, so neither could those that would have collected it. |
| **That, and bound the state** | Each acknowledgement says how large that member's disk lets the state grow. The leader already writes the shard's limit into every entry, and now writes the lower of the two. The same test passes. |

## The sums (reasoning)

- **The reserve is not just the largest checkpoint.** The groups share the log, so no segment may be freed until all have had a turn, and each may have
  grown. It is the sum of their growth, and the largest that is on the disk twice.
- **Three times.** With three equal shards, checkpoints and reserve take 1.4 times the objects, and the log has most of the rest. Checkpoints start when half of
  that is gone, so they write about as much as the log does, where on a large disk they write a third.
- **Two fifths.** If one shard is all of the state, it is on the disk twice. A node offers no more memory than that leaves a fifth of the disk for.
- **Spares count as free**, and go only when another file must grow, since deleting stalls the log ([the shared log](shared-log.md)). When room is short, the
  groups pass one spare checkpoint file around. Segments are at most a 64th of the disk, and are halved until 40 fit in what the node has of it.
- **Set-aside copies don't count against the setting.** A damaged log keeps every file, which may be all of it, and the node could never be repaired.

## A disk that was filled too soon

`DiskLimitTest` passed on one machine and stalled for good on another. Eighteen runs on crowded cores all passed: the wrong guess was that slowness would show it.
It needed a *fast* load, which ends while the reserve is still being written. With the reserve slowed to a sixteenth, the test failed at once, at the same line.

Each node then had 84 to 91 MB for 30.5 MB of objects, which should be ample. But segments were sized by the file system, of 512 MB, so the slack and the least log took 56 MB of
that, and the state was allowed no growth at all. The same sum would have stopped any node on a large file system that others had nearly filled.

| change | why |
|---|---|
| Segments, and so the slack, follow the room that the node has | This is the fix. Alone with the next but one, it passes the test with the slowed reserve. |
| The reserve keeps pace with the state | It shortens the time in which a filler can leave too little even for checkpoints. |
| The collector paces itself by the limit that the disks set, and not by the map's | A shard that its disks had stopped waited for the next idle cycle. |

## What it does not do

- A program that takes each byte as the node frees it defeats the reserve, and so may a file system that copies on write.
- Each leader goes by a majority of its own. By reasoning, two nodes that each lag in another shard could let the heap outgrow every disk, if much of it is free slots. That would need more `disk`.
- The reserve is written at 50 MB/s, and three times as fast as the state grows. A disk that is filled before it holds the first checkpoints may need an operator.
- A lone member whose disk has become too small for its state takes no entries. It is sent a copy if the state shrinks ([storage-5](bugs/storage-5.md)), and otherwise needs room, or to be moved.

## How it is tested

`DiskLimitTest` has real processes: with a setting, and on file systems that a filler takes for good, with a restart of all on them (that needs the right to mount).
`FullDisksTest` does the latter in the simulator, also before the reserve is whole. Three seeds in ten have a tight setting, which `DiskBoundCheck` compares with the simulated disk's own count.
`StuckDisksTest` has the ways in which a node once stayed out of room, and `TightDisksTest` draws more of them at random.
