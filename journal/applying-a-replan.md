# Applying a plain replan: why it was not halved

**Decision.** Keep one path for commits, and trim it: a member applies a replan about **8% faster. The aim was 40%, and it is missed.**
A throwaway that did only what the benchmark's commit needs, on raw addresses, gained 29%. So no change to this code reaches the aim.

**The problem.** Applying took about 7.5 µs of a replan over three members, where a bare program takes 1.2. [decode-once.md](decode-once.md) had found the cost spread over each new object, and listed what to try next.

## Method

The machine was a shared 2.1 GHz Xeon, whose speed drifted by 30%, and it has no hardware counters. Two processes side by side differed by up to 10%, which is more than any one change gains.

So I recorded one shard's log from `./driftwood bench --plain --rate 70000`, and loaded each build in a class loader of its own, in one JVM. **The builds apply each entry in turn,** as followers, and each sums its own time.
Four entries are joined into one, of 15 replans, as under a full load. The last 239 MB are timed: 309,000 replans, with their deliveries, marks and sweeps. The old code takes about 2.8 µs for each.
Two copies of one build mostly agree within 2%, and at worst within 5%. The JIT had the inlining limits of [warming-up.md](warming-up.md), 100 and 1,000.

Each run also compares `Shard.digest()`. With the parent's it always agreed, as did the checksums of [lock-table.md](lock-table.md), which cover malformed requests.

**Not measured:** a leader's extra work, and the effect on a running cluster, where 8% of applying is 2 to 3% of the nodes' time, and below what a run can show.

## What each change gains

By itself, against the build before it, in each of two or three runs.

| | gain, % | |
|---|---|---|
| size an image with no byte fields from its header (`6eed1cc3`) | 4.5, 5.5, 5.1 | **kept** |
| fill a blank with one look at its word (`32c50a21`) | 1.9, 1.1, 1.6 | **kept** |
| remember the address of the request's latest target (`23525161`, `32362cec`) | 5.1, 5.7 as first written; 1.3, 1.9, 1.1 with the test one call deeper | **kept,** in the first form |
| a smaller `Heap.contains` (`21991027`) | 0.8, 0.9, 2.3 | **kept.** Its loop over a `long` was 3% slower, and has gone |
| look ahead to a target once, to blanks in one loop, and to a far field without its target; refile a word with one look | none of the three showed alone; together 1.6, 3.0, 3.2, 2.0, 1.2, and 4.7 worse once | **kept** |
| check references without branches (`7d9de979`) | 2.6, 0, 1.2; later, to take it out gained 1.2, 0.6, 3.0 | removed |
| **check and fill blanks a word at a time** (`dd2b0f43`) | 0.7 worse, 0, 1.6 worse | removed |
| and touch their cells when they are checked, with no look-ahead | 3 worse | |
| and check references against that word's mask | 0, 1.9, 0.2 | |
| copy an image by a loop of longs | 3.0, 2.6, 1.2 worse | not committed |
| parse puts with no `Reader`; index peers and outbox queues by array; fewer calls for effects | 1 to 2 each | not committed |
| a path of its own for the guards and the edit (`5b3382bc`) | 8.2, 7.8 | removed |

The gains don't add up, since they trim the same calls. **All that is kept, against its parent: 7.3, 8.9, 9.2, 4.7, 9.8 and 3.6%.** With the JVM's default inlining, one run gave 7%.

The second path is a trade-off. Its 8% is about 2% of a loop. For that, the rules for guards, locks, claims and moves would be written twice, and it is of use only while the shard has no lock or claim at all.

## The bounds

Throwaways, over the old code's time.

| | |
|---|--:|
| no check of the references in new objects | 0.91 |
| no look-ahead at all | 1.01 |
| **the whole commit in one method, on raw addresses, with unchecked reads** | **0.71** |
| that, and no check of references | 0.66 |

What is left in that last row, by the profile's shares, is the look-ahead, deliveries, the outbox, the collector's records, leases and sessions. The bare program has none of the last five but its sweep, and judges nothing on followers.

**Fetching seems to be at the memory's limit.** A miss takes 200 to 350 ns ([shard-cost.md](shard-cost.md)). By arithmetic, an entry's look-ahead fetches about 200 lines in 4.7 µs, which is 9 to 15 at a time, and a core has room for 16.
Holes that a sweep leaves are scattered, so a cell of 76 bytes costs 2.2 lines. That is 12% of applying.

**The rest seems to go by the count of instructions.** The check without branches, which I count as 55 instructions, took 19 ns for each reference: little more than one to a cycle.

I kept the check of references, though protocol 11 could have dropped it for 9%. It is what tells a program at once that it has stored a freed object.

## Wrong guesses

- That the first store to a cell waits on a node. It is a page fault in `ReplanCost`, which has no huge pages. On a node it is under 1%.
- That blanks would be cheaper by the word. A commit's three local blanks do share one, but to ask whether the word is the same costs what looking it up does.
- That the look-ahead saves much. On a shard of 250,000 orders, with this processor's large cache, it costs just what it saves. I left it for larger shards.
- That the JIT's treatment of short loops mattered. No unrolling, no strip mining and AVX2 each changed nothing that two processes could show.

## What could halve it

Only less work. Half of a replan's objects are posted, and each of those is handled six times: in three outboxes, and in three deliveries. Followers also repeat every check that the leader makes.
To log verdicts and effects would leave them the copying, but needs a leader that runs requests before they are committed.
