# A commit in two passes

**Decision.** A shard checks a commit in one pass that only reads, and applies it in a second that can't fail. A prepare keeps the checked effects until
its decision, so there are no before-images. Guards and edits keep the bytes of the operations that batches use.

**The problem.** Applying took 7.3 µs of a replan over three members, and 0.7 in a bare program ([next-frames.md](next-frames.md)). Each member made a blank for every
name, filled it, bound its fields, kept undo records, made a closure for each post, and wrote a reply with every new reference. And an abort restored a before-image,
which would have undone other transactions' adds.

## Where the paper design was wrong

| on paper | built | why |
|---|---|---|
| Guards and edits grouped by object, with counts | All guards first, in any order, and then the edits by ascending target | A conflict must outrank a refusal such as a full heap, which grouping would have needed a second scan for. The second look at a target is at a line that is in the cache. And `Guards` now serves batches too. |
| New codes for each guard and edit | The operations' own | One codec, one prefetcher and one model. A target costs 8 bytes for each edit. |
| Edits of one object in ascending order of field or key | In the program's order | The paper had forgotten `GROW`, and a table's capacity depends on the order: to remove and then add fits a full leaf. An object whose shape changes is edited in a copy (`StagedImage`), which is what a batch does anyway. |
| A prepare stores its edits | It stores its effects | Otherwise the decision would repeat the first pass, and its time would not be bounded by the bytes that are kept. |
| A reply of one byte | Five: the outcome, and a length of 0 | The other four are a three-hundredth of a replan's bytes, and every request is answered in one way. |
| A new frame for deliveries | The old one | A put is copied with one byte before it. The leader has to visit each anyway, to export what it points to. |

## What a prepare pins

The references that its effects will store are roots at each trace's first instant. I expected to need the barrier when they go, as the outbox does, and found no case for it.
Nobody can read a prepared reference, and one that is prepared after TRACE is only a program's store.

A prepared image of 200,000 references would have put them all in the remote queue at TRACE, as [collector-5](bugs/collector-5.md) once did. So an image pins only what its locked object lacks, by `KeptRefs`.

I considered keeping the effects as an object in the heap, to be traced in slices and counted against the limit. But a request can be larger than an object, and a full heap would again need an
[overdraft](bugs/unlinking-when-full.md) to unlink anything. They are on the Java heap, within the old bound of 8 MiB of large ones for each shard.

## A trap that the design had missed

`EXPECT_ENTRY_FITS` looked at a locked value without waiting, because a prepare had already grown it in place. Now it has not, and a program that knows fewer fields could have replaced the value unread.
It waits for the lock (`CommitChecksTest`, and the planted bug `prepared-growth-unseen`).

## Planted bugs

The simulator catches `fill-is-an-allocation` (seed 3), `fence-takes-blanks-back` (19), `prepare-pins-nothing` (199), `abort-applies-effects` (2) and `no-barrier-on-effects` (44).
Its programs never lie and can't add yet. So `two-puts-of-one-blank`, the two about room, the two about escrows and `prepared-growth-unseen` are scripted, and a unit test catches each.

`prepared-acknowledgement-not-held` was once caught by seed 1, and now takes until seed 359. It already survived 300 seeds at `53e7065b`, before this change.

## What it gains

`53e7065b` against `a554449e`, which has the client's half too. Three runs of each in turn, on a quiet machine, of
`bench --plain --node-cores 0-7 --planner-cores 8-15 --rate 100000 --warm-up 18 --seconds 10`. No answer was wrong.

| | before | after |
|---|---|---|
| the nodes' µs for a replan | 57.1, 54.5, 54.1 | 52.8, 52.8, 52.1 |
| their garbage, MB/s | 73, 63, 74 | 38, 38, 38 |
| the longest cycle, s | 2.35, 2.27, 2.27 | 1.88, 1.88, 1.81 |
| p99, ms | 12.2, 6.1, 8.6 | 8.2, 9.2, 7.4 |
| p99.9, ms | 20, 8.6, 13 | **21, 20, 24** |
| bytes to disk for a replan | 3,877, 3,954, 3,963 | **4,617, 4,686, 4,668** |

**It saves about 2 µs, where I had hoped for 6.** At this rate most of a node's time goes to its turns and packets, so that is only 3%. What is left of applying is mostly waiting for memory,
which the old path did too: see [apply-and-read-misses.md](apply-and-read-misses.md).

**It costs 18% more disk.** I have not broken that down. Each local put now carries its blank, and a final reference has fewer zero bytes to pack away than a name had.
Nor have I explained the p99.9.
