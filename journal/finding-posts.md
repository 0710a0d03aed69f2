# Finding what has just been posted

**Decision.** The outbox's index has buckets of eight. A large delivery does not wait for the last one's acknowledgement, and a busy outbox keeps delivered objects for 5 ms more.
[The home's copies](home-copies.md) have since replaced that index and those 5 ms.

## The problem

Above about 250,000 replans a second the cluster did not slow down, but collapsed. The bench then put 15 to 46 ms of a replan's mean time down to retries, and as much to blanks, and the nodes made over 200 MB/s of Java garbage.
Even in good runs retries were 0.1 to 0.5 ms of the mean. A retry takes milliseconds, so that is some replans in a hundred, which is enough to set the p99. No profile of the processor had shown any of it.

The causes were found by reading and arithmetic.

1. **The index forgot too soon.** A reader at the home takes an undelivered object from the outbox (X4). Its index had 2,048 places of one entry each, and a shard posts over 100,000 objects a second. So after the 3 ms of a delivery,
   a seventh of them had been overwritten. The reader went on to a blank, was refused, and polled. A slower cluster forgot more, and each refusal is a thrown exception.
2. **A plan's objects leave the outbox at different times.** A reader who is sent on to a shipment that has gone may find a blank where its leg should be.
3. **Deliveries went one frame of 64 KiB at a time.** At 4 MB/s to each shard, that keeps up only while a commit there takes under 16 ms. After that the outbox filled, and commits took two rounds, which made more work.

## Options

| | |
|---|---|
| A larger table of single entries | To lose under one in a hundred it would need a megabyte |
| An exact hash table | Entries would have to be removed as they are delivered, and today those bytes are not even read |
| **2,048 buckets of one cache line** (`ace29ca4`) | 128 KB on a leader that posts, where each member had 32 KB. An entry has a fingerprint, and the queue itself confirms it |
| A cache of delivered objects, apart from the outbox | Its references would not be pins, so it would need an argument of its own. **To log the acknowledgement later** (`e191c04a`) needs none |
| A larger outbox | Its references are all taken at once when a mark begins, so that would lengthen a pause. **Frames of 8 KiB or more are pipelined** instead (`9b78cfc5`) |

## Measured

Four nodes of two cores on disk, with 100,000 orders each and six planners, on a machine that ran nothing else. Its host was disturbed, and five runs of twelve were cut off, so **there is only one clean pair, and the three changes were not timed apart.**
Times are means for a replan, in ms.

| offered | retries, before | after | p99, before | after |
|---|--:|--:|--:|--:|
| 200,000 | 0.07 | 0.00 | 8.9 | 11.1 |
| 340,000 | 0.40 | 0.00 | 60 | 36 |
| 420,000 | 4.35 | 0.00 | 389,000 done | 408,000 done |

In the other five runs, retries at 340,000 were 1.34 ms before, and 0.00 to 0.01 after. Outboxes still fill under an overload, when a commit takes tens of milliseconds,
and in later runs at 450,000 retries were 0.6 to 2.3 ms again.
