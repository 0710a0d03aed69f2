# Out of room: one diagnosis, on a full cycle's word

**Decision.** The coordinator makes one diagnosis of why room is running out, and how soon. `status`, its JSON, the metrics and every
`HeapFullException` quote it. Live data is blamed only if a full cycle kept it, and garbage only while something is known to hold cycles up.

## The problem

A long list made a cycle take 364 s. With memory for 1.85 times the live data the heap filled and stayed full, and `status` advised adding
nodes. It said that of any shard at 95%, unless a party was absent, and said nothing sooner. A program was told only the shard's limit.
A shard's size can't tell live data from garbage, and size was all that either looked at.

## Options

Those that were not chosen were weighed on paper.

| how a program learns the cause | |
|---|---|
| It asks the coordinator when it is refused | The refusal waits, and a crowd of refused programs all ask at once. |
| The shard says | The shard doesn't know why cycles are late, or how full the others are. And a write's result is replicated, so the cause would have to be logged. |
| It goes in the map | Every new estimate would be a commit, and a new map for every node. |
| **It comes with each renewal of the lease** | Four bytes while all is well. It is a second or so late, and is quoted with its age if renewals stop. |

| how time left is judged | |
|---|---|
| By the growth of stored bytes, as [leases](leases.md) do | Right while nothing is being freed, and used then. Otherwise every busy shard is always seconds from its limit: that is how cycles are paced. |
| **By the growth of what full cycles keep** | The pacer already counted it for the cluster, and now does for each shard. The last few cycles give the rate, and the last 16 readings must agree that it is growth. |

## What we got wrong

- **Sharing the samples of early expiry.** They are spaced by the lease and by the length of a cycle. With a lease of ten minutes that is
  10 s, and a real heap filled with no warning. In a stuck cycle, status still said "in about 1 s" when allocations were being refused. The
  diagnosis now uses the same forecast, with samples of its own.
- **Judging by a shard's limit.** The first version did, until limits began to [follow sizes](placement.md), which makes 80% usual. It now
  looks at what can't be raised: the memory of each of the shard's nodes, and the cap on a shard.

## Results

In the simulator, with production's timers (`OutOfRoomSceneTest`). No other cause was ever named, and only live data got "add nodes".

| cause | runs | first warning, before the first refusal | it then foresaw |
|---|---|---|---|
| live data | 3 | 63 s | 54 to 68 s |
| one shard at its cap, the cluster half full | 3 | 67 to 68 s | 68 to 69 s |
| a cycle that can't end | 3 | 64 to 68 s | 59 to 69 s |
| a silent program | 5 | 90 to 107 s | 56 to 69 s |

The last errs on the safe side, since growth slows as more of what dies is young enough for partial cycles. A heap at 74% live, with garbage
that would use up the rest in under four seconds, raised no warning in 600 looks. `OutOfRoomTest` does live data, a full shard, a silent
program and a small disk with real processes. `RoomDiagnosisTest` has the other cases: a long cycle that does end, an absent shard, new nodes, and disks that stop.

## What it does not solve

- What a cycle keeps is counted in objects, and turned into bytes by their mean size. Objects that are made and freed locally during a long cycle make it too low.
- Unclaimed replies count as live data. So does whatever a running program holds and has forgotten.
- Live data that is loaded while a cycle is held up is blamed on the hold-up, until a full cycle shows otherwise.
- A shard that runs out of slots, with bytes to spare, is given no cause.
