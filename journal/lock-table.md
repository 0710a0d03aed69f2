# A lock table with no garbage, and keys that are searched where they lie

**Decision.** Locks are rows of pooled hash tables, and their holders are pairing heaps in one pool of arrays. A table's keys are compared in the heap, after the whole table has been fetched.
A member applies the indexed replan's log in **0.59 of the time.** Replies, checkpoints and charges are as they were.

**The problem.** In the indexed replan, applying was 65% of the nodes' processor time. Of that, searching leaves was 30%, and taking and releasing locks 24%.
Each lock made up to four boxed keys, map entries and sorted arrays. Each step of a search found the object three times, and copied a key out of it.

## Method

A shared 2.1 GHz Xeon, whose speed drifted by 30%. So the first measure is the one of [applying-a-replan.md](applying-a-replan.md): all the builds in one JVM apply each entry of a real shard's log in turn.
The log is of `./driftwood planning --jobs indexed --orders 100000 --callers 512`, before indexes held only keys. Three runs. Each row adds to the one above.

| | time, over the old code's | by itself |
|---|---|---|
| the lock table (`54022e08`) | 0.804 (0.801 to 0.808) | **20%** |
| search in place, after fetching the table (`7930325c`) | 0.614 (0.612 to 0.619) | **24%** |
| a lone edit of a key stages nothing; tighter copies; the look-ahead sees past keys (`af2c842f`) | 0.593 (0.591 to 0.600) | 3% |
| the changes of [applying-a-replan.md](applying-a-replan.md) | 0.571 (0.549 to 0.572) | 4% |
| the look-ahead fetches the targets of decisions (`306739bf`) | 0.562 (0.562 to 0.563) | within the noise: removed |

`PrepareCost` needs no log. Run it as `ReplanCost` is run ([shard-cost.md](shard-cost.md)). A prepare with one guard and two adds, and its decision, took 3.6 and 3.7 µs before the new lock table, and 2.4 and 2.4 after.

**Not measured:** the gain on a running cluster on a quiet machine, for either the indexed replan or bookings.

## How it was checked

The old classes and the new printed the same checksum of every reply and digest, over 300 seeds of `FuzzRun`, and over 240,000 random prepares and commits on a dozen objects, with up to 200 undecided,
and with restarts from checkpoints. 86,000 of those were refused as `LOCKED`, so the ranks agree. The digests after the real log agreed too.

## The designs

**Holders.** `LOCKED` names the highest rank in the way, and an escrow needs its tightest bounds, so each set needs its greatest member, and the removal of any.

- A list that is scanned on a refusal is the cheapest. But a program could make 8,192 requests of a frame scan 16,000 locks each, which was [a bug once](bugs/costly-bounds-hold-other-shards.md). Not built.
- A binary heap needs an array for each set, which is garbage or a pool of its own, and must tell each lock where it has moved. Not built.
- **A pairing heap** is three links in a node that never moves. A set is one `int`. A set of one, which nearly all are, costs two stores.

**Rows.** The plan was open addressing. I chained pooled rows, since a row then stays put while it is worked on, has named fields, and leaves no tombstone. Most searches are for an object with no lock,
and end at an empty bucket, so the separate filter has gone. Open addressing was not timed. Finding rows is now about a tenth of applying in `PrepareCost indexed`, which bounds what it could gain.

**The seed** comes with the shard's context. I first drew it in the shard, but the simulator rightly forbids a follower to draw a random number.

**Giving memory back.** Pools that have been under a quarter full for a second are made anew. My first rule shrank them at once, and would have done so after every burst of decisions.

## Wrong guesses

- That staging a leaf at the prepare, only to learn its size, was dear. It was 3%, together with two other changes.
- That decisions wait to find their leaves. They probably wait for the leaves' bodies, which the look-ahead does not reach.

## What is left

In `PrepareCost indexed`: searches 26% of applying, of which half is waiting for memory; locks 20%; rewriting leaves 13%. A key is still searched for three times, by its guard, its edit and its decision.
One operation that both guards and edits would save one search and one lock, perhaps 10%, and needs a new code in the protocol.

## A second pass

On a running cluster, taking, checking and releasing locks was 28% of the nodes' time. I took that for the JVM's barriers and repeated searches. Each figure is from a busy Xeon, and the replies and digests were the same.

| | `PrepareCost indexed`, side by side | on a cluster |
|---|---|---|
| Rows of ints, one for an object and its keys, that a lock remembers; no lock for a guard that a write of its key covers | 14.4 and 15.1 µs, from 14.8 and 15.5 | 25% of the nodes' time, in one profile |
| An edit takes its key's place from the guard's search, with no new operation | 17.5 µs, from 18.3, in one run | |

**So that was a wrong guess, and together they gain about 7%.** The time moved to whichever load first touches a row. A replan's seven leaves pass through the cache twice on each member, and push the rows out.
