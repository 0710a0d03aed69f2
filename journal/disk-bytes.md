# The bytes that a replan writes

**Decision.** Leave the zeros out of entries and checkpoints, let a batch that would be mostly padding wait for a full block, and checkpoint a large
state less often when its entries are small. That gave 0.54 of `1c855ed`'s bytes at 20,000 replans a second, and 0.65 at 50,000. **Both miss the aim of half.**

**The problem.** At `1c855ed` four nodes wrote about 200 MB/s for 27 MB/s of entries at moderate rates, and 400 to 500 MB/s at the peak, where the disk's stalls are most of p99.9.
The aim was half, at 20,000 replans a second and at the peak.

## Where the bytes went

Each thread's `write_bytes` in `/proc` parts the log from the rest, and the growth of the log's files gives the zeros that fill a new one. The runs are in
[disk-and-garbage.csv](../results/disk-and-garbage.csv), one of each, on a host that often took our cores.

| bytes for each replan | log, with padding | checkpoints | both | and zeros, while the log grows |
|---|---|---|---|---|
| 20,000/s, `1c855ed` | 2,712 | 3,129 | 5,841 | 2,750 |
| 20,000/s, now | 1,984 | 1,143 | 3,127 | 1,732 |
| 50,000/s with 100,000 orders a node, `1c855ed` | 2,015 | 692 | 2,707 | 817 |
| the same, now | 1,397 | 349 | 1,746 | 988 |

A run meets only a few checkpoints, so that column is rough. We could not drive four nodes to their peak, so 50,000/s on crowded cores, where batches are large, stands in for it.

The guess was that padding was nearly all of the waste at moderate rates. Two things that we had not thought of were each larger:

- **The bound on entries.** A member also checkpointed after 131,072 entries, to bound the log's index. A leader makes 5,000 to 8,000 entries a second at any rate
  from 20,000 replans up. So each member wrote its 180 MB two or three times a minute, however little had changed.
- **Zeros.** A log that has no file to reuse fills the next with zeros, so it writes everything twice until it has gone round once. That is gigabytes, and longer than most runs.
  It is done once, and it keeps syncs quick, so it stays.

## Smaller entries

Of 15 MB of real entries, 49% were zeros, and so were 47% of a checkpoint. Each way was given the same 300 entries, of 2.8 KB on average:

| | size | MB/s |
|---|---|---|
| Deflate, level 1 | 0.53 | 45 |
| LZ4 | 0.66 | 600 |
| **A byte that says which of the next eight are not zero**, as in Cap'n Proto | 0.64 | 5,300 |
| the same, as on a processor with no instruction for `Long.compress` | 0.64 | 430 |

A replan logs about 1,800 bytes on three members, so packing costs a third of a microsecond, LZ4 would cost 3, and Deflate 40. Each member packs its own copy, inside `storage`.
Packing once on the leader would save the network's bytes too, but every reader of an entry would have to know. It was not built.

The disk's budget still counts unpacked bytes, since what is zero now may not be at the next checkpoint, and the reserve holds the difference. But a node whose disk is taken
before its reserve is whole now holds less than it did. `FullDisksTest` found that, with objects that were all zeros. The tests that mean to fill a disk now use other bytes.

## Less padding

A sync writes at least a block, and the rest of that block can't be used later (S1). Blocks of 512 bytes would cure it, but this disk's physical block is 4 KiB, and a power cut
while part of one is written may destroy the rest. So only fewer syncs help. The variants took turns within one run, at 20,000 a second:

| | syncs a second | p50, ms |
|---|---|---|
| no wait | 15,900 | 1.7 to 2.6 |
| wait longer the more the batch holds, if something came during the last write (not kept) | 11,700 | 1.6 to 2.6 |
| no wait, in a second run | 12,400 to 13,000 | 1.3, 1.5, 1.6 |
| judge by the last 16 writes, and wait up to 0.75 ms for three quarters of a block (`0f1c79b8`) | 7,700 to 9,200 | 1.3, 2.0, 2.1 |

The first gave up too soon, since every batch begins small. With the second, nodes used up to a tenth less processor time, and p99 was lower in all three pairs. Blocking transactions with 8 and 32 callers
varied more between runs than with the wait. **Chosen:** the second, but for a whole block within 1 ms, and a batch ends before the entry that would begin another block.

**This is a real trade.** In the band where it applies, about 12,000 to 40,000 replans a second on four nodes, the median is some tenths of a millisecond longer.
The simulator's blocks are 64 bytes, so its logs never wait. `LingerTest` and torture cover it.

## Fewer checkpoints

A member's index may now have one more entry for each 768 bytes of its state, which is 2% more memory. One for each 256 would have left the bound on bytes in charge at nearly any rate, but it raised a small
node's Java heap ceiling past 1 GiB.

## What is left

At high rates there is little padding, and few checkpoints are forced, so the gain is packing's alone. Half would need entries at under 0.5, which not even Deflate reaches on them.
A fifth to a quarter of commits lose to another and are logged whole; refusing those before the log was not tried.
