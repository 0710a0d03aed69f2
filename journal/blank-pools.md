# Pools of blanks

**Decision.** Every new object of a transaction takes a blank from a pool for its shard and size class, so a commit leaves with final references. A commit that finds a pool empty sends a lease of its own.
One that loses in a single write gives its blanks back. Pools are reported as lists of references, like any other root, and not as the words and masks that [the paper design](next-frames.md#leasing-references) had.

**The problem.** A shard that binds names has to run a request one operation at a time, and to answer with the references. [Two passes](two-passes.md) need the program to know them first.
Until now only objects that another shard named took a blank, and each blank counted as 512 bytes.

## Waiting for an empty pool

| option | |
|---|---|
| A queue of waiters in each pool, and one refill for them all, as before | That was tolerable for remote objects. Now every object needs a blank, so this is where a full shard shows. The refill would fail all the waiters when only their sum does not fit, after 1 s whatever their deadlines, and none could go to a roomier shard meanwhile. |
| **Each commit sends its own lease** | It takes 10 bytes in a frame that is leaving anyway. It has the commit's deadline and the commit's rule for seeking room, and the session bounds and times it. The pools lose their queue, their timers and a limit. |

A refill must have no blanks, so it is never refused, and a shard that is short of room keeps what it has for commits that are waiting.

Objects with text in them fall into many of the 48 classes, and each class's first use of a shard waits for a write. So an empty pool borrows from a class that is up to a quarter larger. That was not measured.

## Blanks of a commit that has lost

At Zipf 0.99 a quarter of replans lose. Their objects at the home used never to be allocated. With leases they were, and so a third more garbage was made than the winners account for.
A conflict in a commit's only request is a recorded reply, and proves that nothing was filled or posted, so the blanks go back to the front of their pools. After a first round they don't.

## What the design had missed

- **The order of sends.** A transaction's message counts as sent when its commit begins. A message now needs a blank, and a later send would pass a commit that was waiting for one.
  `ChannelsTest.aMixOfPlainSendsAndTransactionsIsPipelinedInOrder` requires that it doesn't. So such a commit takes its home's blanks first, while later sends to that shard wait in line (`SendLines`).
  A message with its image inside the `SEND` would have needed no blank, but would not have helped a message that points to other new objects.
- **Edits ascend by where the object is, and not by its id.** An object that has migrated away and back has a new place on the same shard, and a hint may change after the request has been written. The request is then declined, and planned again.
- **My own bug.** A sending commit takes a blank of the home for each object that might go there. I gave the unused ones back to their pools, but the transaction's root set still had them, and so kept alive whatever was made of them later.
  Seeds 202 and 209 failed with "garbage outlived three complete cycles". Unused ones are now simply let go with the transaction.

## Words and masks in reports

They were not built. A pool has at most 2,048 blanks, and is listed once in a cycle and ten times a second in root updates. Each posted blank is one more reference in an update.
For a planner that does 60,000 replans a second on four shards, that comes to about 60 bytes for each replan, counted and not measured, beside about 1,200 in its requests and replies.
Masks would need a second kind of root in the report, the update, the marker and the local collector. If a node's profile ever shows `ClientRootSet.update`, there is a cheaper way than masks:
lease the blanks that are to be posted from a pool of their own, which the shard exports at once. Nothing would then have to be said about them at all.

## Planted bugs

| bug | first caught by seed |
|---|--:|
| `pool-not-held` | 1 |
| `posted-blank-not-exported` | 1 |
| `named-blank-not-exported` | 3 |
| `filled-blank-given-back` | 6 |
| `blank-in-two-plans` | 27 |

## A pool under a backlog

A pool kept 1,024 to 2,048 blanks, which lasts a planner that does 100,000 replans a second about 10 ms. Once a shard's writes took longer than that, every commit sent a lease of its own to each of its shards.
So a cluster that was behind was given two or three times as many writes, and the benchmark's wait for blanks rose to 50 ms.

Now a commit that finds a pool empty waits for its refill, if the pool has grown, and further refills are sent as those that wait outnumber what has been asked for. A pool may have three times as many.
In 4 s of an overload, a planner's 150,000 commits sent 136 refills, and still 31,000 leases of their own. Most of those are probably the shard's doing: once unfilled blanks take a sixteenth of its limit it grants no refill,
and 19,000 commits had abandoned theirs because its outbox was full. Near the limit, 120,000 commits sent from 700 to 6,000. No gain in the rate could be seen through the crowded machine's noise.

**Not built:** one lease for all of a turn's commits that must have their blanks. Each has its own deadline, and its own idea of whether to wait for room.
