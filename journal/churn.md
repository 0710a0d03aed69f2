# Collection while nodes keep restarting and programs keep dying

**Decision.** A leader logs the progress of its mark, and its whole result before the first free. The verdict names no leader. When room is short, one
full cycle waits for the programs on its list. Before, a scale model's heap was full after 258 s; now it runs for half an hour, and stays near 80% at the most.

## The problem

`ChurnSceneTest` is a model of 1,000 nodes on 12. A shard takes about 10 s to mark, a node restarts every 5 s, and the coordinator every five minutes. A program is killed every 20 s.
A quarter of a percent of the heap dies in each second, and a shard has room for 1.67 times its live data. It was written first, and each of the two causes failed it alone.

| | before | after |
|---|---|---|
| only restarts | The first mark never ended. Full at 258 s | A cycle takes 12 to 15 s, against 9 with no restart. Up to 74% full |
| only deaths | No full cycle. Full at 261 s | A full cycle every 80 s or so, of 39 s. Up to 78% full |
| both | Full at 258 s | A full cycle every 80 s or so. Up to 79% full in the first 18 minutes, which is as far as it was sampled |

The first row is the gain of logged marks by themselves, and the second that of the cycle that waits. Fullness was sampled every 20 s.

The first version of the scene did not fail for restarts: a shard was marked in 3.5 s, which fits between two of them. What matters is that ratio, and not the number of nodes.

## Logged progress

A new leader used to trace again from the mark roots. What may it skip? An object that has been scanned, provided that each of its targets will be found some other way.

- *Log what is black, with what is grey as roots.* That is wrong. A black object whose marks for other shards are unacknowledged must be scanned again, and it is no root, and its parent may be skipped.
- *Read the bitmaps a word at a time, while the mark goes on.* That is wrong too. A word of scanned objects that is read late has targets that were not marked when an earlier word was read.
  It can be mended by two passes, which take effect only at the last record. That needs a bitmap of pending bits in replicated state.
- **Chosen: a snapshot.** The bitmaps already share their chunks with checkpoints, so to note what is scanned at one instant costs nothing but emptying the mark stack into the backlog.
  The leader then logs everything that is marked as mark roots, waits for the marks that were in its outbox, and logs the snapshot. Each record is true by itself, so nothing is pending.

It does so once a second, or less often in a shard of millions of slots, so that it logs under 1 MB a second. Only bits that the members lack are set, and the log packs the zeros away.

## The verdict

The verdict named each leader's term, and a later leader gave the cycle up. To log the final bitmap closes most of that window, but not the time from the last poll until the bitmap is logged.
It turned out that the term is not needed at all. By G8 a new leader can find all its predecessor's marks again, with no message to anyone. So it traces until nothing is grey, drops the marks that it
finds for other shards, and logs the result itself. The term has gone from the coordinator's frames.

## Programs that keep dying

Leases were ended early only when every silent program was past its minimum, since until then no full cycle could follow. With a death every 20 s that moment never comes.
But a cycle needs only the programs that it lists at ROOTS. So one cycle now waits there, and each of those is expired as it passes 30 s.

The price is that no partial cycle runs meanwhile, so young garbage piles up too. Where a shard has no room for 30 s of allocation, the cycle does not wait, until room has been short for a whole lease.
With several programs within their minimum, room is kept for three such waits, since a new coordinator starts every lease again. The wait is left out of the length of a cycle by which the forecast looks ahead.

Torture's `churn` scenario failed its first run (seed 377571), which the scene had not. Allocation was estimated as objects times their mean size. There the old objects have 65 KB and the young 64 bytes,
so the wait seemed unaffordable, began 30 s late, and the shard was full for its last 4 s. It is now the sum of the rises in a shard's size.

A program with a lease of its own is waited for only if that will end within the default minimum. Beside any other, partial cycles go on as before.

## What is left

A coordinator that never lasts 30 s ends no lease, because promise 12 has each new one start them afresh. The scene showed that when it restarted all 12 nodes in turn, and the coordinator changed every 20 s.
To mend that, the directory would have to log silences, and a renewal wait until the end of its silence was logged.
