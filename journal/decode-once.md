# Decoding an entry once

**Decision.** The look-ahead no longer reads the references in a commit's new objects, and a blank's record is found once to check it and twice to fill it.
A follower applies a replan about 13% faster, and a leader about 7%. **The aim was 35%, by a decoder that fills columns for both passes. That is not built:** see the last section.

**The problem.** Applying took 8.3 µs of a replan over three members, where a bare program takes 1.2. The look-ahead and the first pass each parsed the request,
the look-ahead fetched every stored reference, repeats included, and the order was found about ten times.

## Method

`ReplanCost 40` ([shard-cost.md](shard-cost.md)), over its last four cycles. In `ReplanCost 40 cold`, each of a plan's three legs points to any of a million orders, and not to one of a thousand terminals.
All variants ran at once on an otherwise idle machine of 32 cores, on two cores each, which were drawn anew for each of six rounds.

The host's speed drifted by 20%, which is more than any of these effects: the old code's follower took 1.6 to 2.0 µs in the first series. So **each figure is a follower's time for applying, over the
same run's time for reading,** which these changes leave alone. It is the median, with the best and worst runs.

A run is deterministic. Every variant printed the old code's checksum of all that was sent, replies included, and its four digests.
For malformed requests, 200 seeds of `FuzzRun` ran on the old code and the new, with a throwaway checksum of every reply and of the digest after each step. They agreed, over 23,000 refusals for a bad argument.

## What each change gains

First series, of 12 runs each. Each row adds to the one above.

| | applying / reading | by itself | |
|---|---|---|---|
| before | 0.690 (0.67 to 0.71) | | |
| find a blank's record fewer times (`ed6240fe`) | 0.675 (0.65 to 0.69) | 2% | **kept,** though the ranges overlap |
| gather the puts' references without branches, and check them together (`747a66a9`) | 0.688 (0.68 to 0.73) | 2% worse | removed |
| the look-ahead skips the puts' references (`71871444`) | 0.624 (0.60 to 0.64) | 9% | **kept** |
| read a header once for each guard and edit (`337e58af`) | 0.618 (0.59 to 0.65) | 1%, within the noise | removed |
| index the outbox's queues by array (`1ae7152c`) | 0.616 (0.59 to 0.63) | nothing | removed |

Second series, of 6 runs each.

| | terminals | cold |
|---|---|---|
| before | 0.689 (0.67 to 0.71) | 0.695 (0.68 to 0.72) |
| A: the blank's record, and the outbox's array | 0.666 (0.65 to 0.67) | 0.672 (0.65 to 0.71) |
| A, and a filter of repeats in the look-ahead (`89189298`) | 0.656 (0.61 to 0.67) | 0.669 (0.65 to 0.69) |
| A, and the look-ahead fetches only a reference's generation (`308c8a58`) | 0.645 (0.62 to 0.67) | 0.666 (0.64 to 0.67) |
| **B: A, and the look-ahead skips the references** | **0.595 (0.59 to 0.62)** | **0.712 (0.69 to 0.73)** |
| B, and gathering | 0.612 (0.61 to 0.64) | 0.706 (0.70 to 0.72) |
| B, and the look-ahead skips the puts altogether | 0.616 (0.60 to 0.63) | 0.711 (0.70 to 0.73) |
| B, and `Cells.findCells` has no loop of its own for the records | 0.592 (0.57 to 0.64) | 0.690 (0.67 to 0.72) |

On the leader, B took 0.786 (0.77 to 0.80) to 0.726 (0.71 to 0.75). The last two rows only delete a few lines, and were not committed. The last also changes reading, so its ratio proves nothing.

**The trade-off.** To skip the references gains 11% when they are warm, and costs 6% when a commit stores three cold ones. So that case is now about 2% slower than it was.
A new object points mostly to its siblings and to what its commit changes, so I chose the warm case. This takes back half of the decision in [apply-and-read-misses.md](apply-and-read-misses.md).

## On a running cluster

**The gain is too small for this to show.** Three runs of each in turn, of `bench --plain --node-cores 0-7 --planner-cores 8-15 --rate 200000 --warm-up 18 --seconds 12`. No answer was wrong or missed.

| | before | after |
|---|---|---|
| replans for a second of the nodes' CPU | 34,805, 36,887, 35,111 | 37,733, 34,708, 36,515 |
| p99, ms | 25, 32, 7.4 | 48, 9.9, 22 |
| share of the time in which the disk stalled | 0.6%, 2.8%, 0 | 6.7%, 0, 0.5% |

The median is 4% better, which is about what `ReplanCost` predicts, but it is within the old range. The p99 follows the disk. No search for the best rate was run.

## Wrong guesses

- That the look-ahead's cost was in fetching repeats. A filter gained 1%, and a third of the loads gained 3%. Most of the cost is in visiting each reference at all.
- That the first pass lost its time to mispredicted branches on each reference's shard. Gathering without branches cost more than it saved, and did not clearly help the cold case either.
- That finding the order ten times mattered. All but the first are at lines that are in the cache.

## What is left

Shares of applying, on leader and follower together, from six profiles of the first series' last row. They agree to within a few points, but for one in which filling took 33%.

| | |
|---|--:|
| filling blanks, delivered ones included | 18% |
| of which the first store to the cell | 11% |
| checking puts: their references, blanks and images | 17% |
| the look-ahead: fetching 11, parsing 5 | 16% |
| adding to the outbox | 8% |
| effects, of which the barrier is half | 6% |
| guards and edits | 7% |
| the collector's records | 6% |
| leasing blanks | 5% |

**Columns would not give 35%.** They would save the second parse of each image, which is 2 to 3%, and part of the 7% in guards and edits, and would have to be written and read back.
What remains is spread over each new object, so the next steps are these. [applying-a-replan.md](applying-a-replan.md) has what came of the first two.

1. Find out why the first store to a cell waits, though the cell has been fetched. I suspect page faults: `ReplanCost` has no huge pages, as a node has, so this may be the harness's own.
2. Fill a commit's blanks a word at a time. They ascend, so most share a record, a tally and one call of `beforeChange`. The first pass could check them by one mask too.
3. Copy a commit's posts for one shard with one reservation and one call of the listener. `Outbox.drop` also moves all that remains of a queue, which is 2%.
4. Fetch the barrier's two bitmaps in the look-ahead, during a mark.
