# Writing the log once

**Decision.** A batch is written once. The record of the log's end follows its sync, with no copy, while the next batch is being written.
Only a batch that fits in the record's own 4 KiB block is still copied there, and synced at the same time; or a larger one on a disk whose syncs take over 5 ms.

## The problem

The fix of [tester-raft-4](bugs/tester-raft-4.md) put a copy of every batch up to 2 MB in the record of the log's end. That doubled what the log writes. At 380,000 replans a second
four nodes would send about 1 GB/s to a disk that takes 1.2 to 1.6. And a power cut under load often tore the batch and its copy together, which leaves the end in doubt
([tester-raft-5](bugs/tester-raft-5.md)). Beside a lost log on another member, that takes a salvage of the whole cluster.

## Why it takes a copy or a second sync

Suppose that a batch and a bare record of its end are written at the same time. A power cut can leave the record without the batch, and nothing was acknowledged. The loss of an
acknowledged batch leaves the same bytes. The first must not count as a lost disk, and the second must. So either the record can put the batch back, or it is written after the batch's sync.

| option | verdict |
|---|---|
| a copy of every batch | Twice the bytes, and many doubts. It is the code at `b22995f8` |
| the record after the sync, and the next batch after that | Built first, for tester-raft-4. A write waits for half a round and then a whole one, and a round is two syncs |
| **the record after the sync, beside the next batch** | A round is one sync again, and a write waits for one small sync more than with a copy |
| the record written to the page cache before the acknowledgement, and synced later | Exact after a kill, but stale after a power cut, which is when a file system is repaired. Reasoning only |
| no wait for the record once all three members have synced the entry | Two lost tails beside a lost disk would pass unseen, and the slowest of three syncs is no quicker than two. Reasoning only |
| parity over several files | It puts back one file's tail, and a repair can take them all. Reasoning only |

## Slow disks keep the copy

The first version never copied more than a block. With syncs of 80 ms, `SlowClusterTest.aProgramThatOnlyWritesToSlowDisksComesOutOfAnOverload` then got 26,682 and 8,012 writes done, where it
requires 39,200 and 11,200. Only so many writes may be unanswered, so there a second sync costs throughput, and bytes cost nothing. So if the record's last write took over 5 ms, a batch is copied
if it is no more than 8 MB/s would write in that time. A disk that is slow because it is saturated has far larger batches, so copies can't add to its load.

## What keeps it safe

- There is still one *batch* in flight, so a bad batch with a good one after it is damage, and not a tear (S1).
- Every batch has a record of its own. If one of the record's two files is lost, recovery counts on its having named at most one batch more than the other. So the log runs at most
  two batches ahead of the record. The first sketch let one record name all that had been synced; `one-record-for-two-batches` plants that.
- A crash can leave those two batches unrecorded. The next start records the end that it found, before the end of its own first batch. It did not before, when there could be one.
- A record without a copy is torn only when its batch is whole. So **a power cut among batches that are not copied leaves no doubt.** On a quick disk, one that does must tear a single block.
  The simulator used to allow a doubt after any cut in a write of the record, and now allows one only if that held a copy.

What is given up: a large last batch that the log loses is noticed, and no longer put back. The node counts as a lost disk, as it did for the loss of two batches.

[The measurements](async-writes.md#what-each-change-gains) are beside those of the next change. `LostEndTest` and `StorageCrashTest` have the new cases, and catch the planted bugs `end-recorded-before-sync`, `durable-before-recorded` and `one-record-for-two-batches`.

## A seed that looked like a loss

In seed 347 at `5e2ea59e`, a power cut left a log that counted as lost. The scene had deleted the newer file of the record, and took the node for mended at once, since a log that is a batch beyond
the older file is rightly trusted. One batch later the older file was the newer, and nothing could vouch for the log. The scrubber had not come to the file yet. The scene now waits until both files are sound.
