# Bundles: a plan's six objects side by side

**Decision.** If a commit hangs a few immutable objects from one field, the home's leader keeps all of them, its own too, as one *bundle*, in the place of the bundle that the field led to before (X15).
A replan's read costs the loop **about 1.75 µs, where it cost 2.45. The leader pays about 0.25 of that back when it applies.** Applying itself is no cheaper: see [what lost](#what-lost).

**The problem.** Reads were a quarter of a saturated loop. Each of a plan's objects was found by itself, twice: in the heap if it was local, and otherwise through the index of [copies](home-copies.md).
Which of the two is a toss-up at every edge. And most of the ring held dead plans of the busiest orders.

## The design

- A bundle is the commit's puts, copied as they lie in the request, with one entry in the index. A read of a plan touches one bucket and nine lines in a row.
- **It is found by its head, the object that the field points to, and not by the field.** The field would have needed no change to the index at a commit. But a read that begins at the head's handle would have found nothing.
- A commit that overwrites a head reuses its room. So the ring advances only for orders that are not in it. A plan with no posts is kept only then.
- A branch of plain edges that stays in the bundle is answered by one loop. Anything else takes the general walk, which also looks in the bundle. That is a second path, and I kept it because without it bundles gained almost nothing.
- A bundle with a post exports all that it points to, once, so no read has to lend it (L2). **The local part of such a structure now waits for a global cycle,** as its remote part always did.
- Every other commit keeps each immutable post as a bundle of one, as before.

**What is lost:** a read that begins in the middle of a bundle, by a handle, no longer finds copies of the objects below it, and takes another request. So does one that comes by a second field.
An audit can no longer trust the order's own shard either, so the bench's reads all six parts by handle.

No format changes. `BundlesTest` compares 3,000 random paths with a model, and the simulator's immutable plans now include a path of plain edges. Planted bugs: `bundle-walked-from-wrong-parent` (seed 3), `bundle-not-exported` and `bundle-shown-without-roots`.

## Each change

`ReplanCost 40`, in ns for a replan, on a crowded 2.1 GHz Xeon. It now marks its edges as immutable, and all but the first of an order's commits in a turn lose.
**Builds run at the same time on one core,** so that they meet the same host, and each counts its own processor time. That is simpler than [two class loaders](applying-a-replan.md#method), and repeats within 1 to 2%, but for the mark, which varies by 5%.
Medians of four such runs.

| | reading | the leader's applying | a follower's | requests for a read |
|---|--:|--:|--:|--:|
| before | 4,975 | 3,490 | 2,615 | 1.32 |
| bundles (`e546a53a`) | 4,175 | 3,740 | 2,665 | 1.22 |
| and exporting once (`06f67420`), the outbox's move (`02f5a7b9`), and the first row of what lost | 4,055 | 4,060 | 2,730 | 1.22 |

The run is short, so most of its misses are orders that it has not met before. Bundles without their own loop were run once, on other cores: 3,415 against 3,679 for reading, and 2,984 against 2,854 for the leader.

Exporting once was not timed alone here. In profiles of real nodes it took the walk in a bundle from 1.96% of their time to 1.64%, and what it adds to a commit was not separated.
An outbox now moves what remains of a queue only when more than that has gone. All of the outbox fell from 1.02 to 0.92 µs in those profiles, which is within their noise.

On a running cluster, see [the table](scanning-off-the-loop.md#where-the-nodes-time-goes).

## What lost

| | | |
|---|---|---|
| Fetch, for a whole entry, the barrier's three bits and the old bundle of each overwritten reference (`12d791fa`) | On real nodes the barrier and the bundles fell by 0.46 µs, and the fetching took 0.49. In `ReplanCost`, where they are in the cache, it only costs | removed |
| A table of 512 references that were lately fit to store, so that siblings need no look at the heap (`d14622ce`) | a follower's applying 5% worse: 3,060, 3,071 and 3,089, against 2,922, 2,929 and 2,916 | removed |
| Fetch a batch of logged marks before setting them (the same) | nothing: 3,006, 3,092 and 3,103 | removed |

These were weighed by the profile, and not built. Each share is of all the nodes' time.

| | the most that it could gain | against it |
|---|--:|---|
| Log the leader's verdicts, so that followers check nothing | 3 to 4% | none of it is on the loop, and followers still need the old path after a failover |
| Check references once, before proposing | 2% | the same, and the leader parses each commit once more |
| Outboxes that point into the entry, and deliveries in runs | 3% | the outbox and deliveries are 5% in all, and half of that is copying and filling, which stay. They had looked larger because each post is handled six times |
| Place a commit's objects side by side | 3% | a sweep leaves holes of one cell, so it takes moving objects, and a reference names its cell |
| Sweep by words | | it does already |

## Wrong guesses

- That fewer cache misses would be enough. The first bundles took two fifths off the fetching, and the walk got slower. On this processor the walk goes by its instructions.
- That the bundle which a commit replaces is still in the cache, since its transaction has just read it. That was 3 ms ago, and to find it again is most of the 0.4 to 0.5 µs that keeping a bundle takes.
- That the check of references is slow for want of a quick way to know siblings. This is the third way of making it cheaper that has failed.
