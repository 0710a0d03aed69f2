# Reaping the disk within a turn

**Decision.** A turn that has lasted 100 µs stops between two frames, entries or slices. There it takes the log's finished writes, begins the next, and sends the acknowledgements that are now durable (`b22d53f3`).
Near the limit that took 9% off a replan's median. At lower rates it gains nothing, and **the aim of 1.5 / 4 ms at 100,000 a second is missed:** five quiet runs had 2.8 to 3.6 / 5.3 to 7.4,
and a sixth 6.3 / 14.6. A replan then still made two reads.

## The problem

A batch's write, its end record (S12) and its acknowledgement each waited for a turn of the follower's loop. Near the limit a turn takes as long as a sync, or longer. Followers that acknowledged before syncing had done 19% more, which is unsafe.

## How it is kept safe

- Only the log's two queues complete there, and `Actor.afterReap` only acknowledges and flushes. S1 and S12 are as they were.
- What waits in `whenDurable` may do anything, so it now runs from a timer, and never within a completion.
- Half of the simulated log's writes are left for such a point, or for the turn's end. The planted `reap-acknowledges-early` is caught by seed 1.
- Seven seeds in 100 then said that a write was confirmed from one domain. `DomainCheck` looked at a node's disk only after its turns, and so after the acknowledgement had left. It now looks at these points too.

## Measured

Steps of 2 s, each with one variant, told nothing: whether a mark fell in the step mattered more. So every process took its variant from the wall clock, for 80 ms at a time, and planners kept a histogram for each.
That is `489ca638`, with `tools/trial/switches.sh`.

**Near the limit:** 290,000 a second on four nodes, on a shared Xeon, in one run of 40 s. The p99 was beyond the histogram's 40 ms, or near it, in every row.

| | mean, ms | p50 | p90 | a batch's write, as the loop sees it, µs | its record | batches a second |
|---|--:|--:|--:|--:|--:|--:|
| no reaping | 11.9 | 10.4 | 20.1 | 796 | 849 | 869 |
| **every 100 µs** | 11.4 | 9.4 | 21.0 | 563 | 553 | 1,418 |
| every 400 µs | 11.8 | 10.1 | 20.3 | 665 | 643 | 1,159 |
| every 100, but acknowledging only at the turn's end | 11.8 | 10.1 | 19.9 | 576 | 560 | 1,397 |
| every 100, and the leader proposes and sends before it serves reads | 11.7 | 9.7 | 21.4 | 539 | 533 | 1,346 |
| no reaping, and sending before checkpoints and followers' work | 12.5 | 10.2 | 22.6 | 793 | 835 | 880 |
| *a bound:* no end record | 11.3 | 9.0 | 20.2 | 747 | | 969 |
| *a bound:* checkpoints paused | 11.2 | 9.4 | 18.9 | 702 | 752 | 970 |

On an overloaded EPYC whose disk stalled, a batch and its record took 1.6 and 1.2 ms, against 2.4 and 2.0.

**At 100,000 a second** turns are too short to be cut. On that EPYC, in one disturbed run, p50 was 2.8 ms without and 2.9 with. Proposing early, lending more sends, feeding the second follower lazily, beginning each batch at once
and writing the batch and the record in turn all gave 3.0 to 3.1. Only leaving out the end record helped, with 2.4.

**At 230,000,** in six quiet runs of the 2 s steps, p50 was 5.0, 5.1, 4.4, 4.0, 3.7 and 4.5 without, and 5.5, 5.0, 3.7, 4.6, 4.5 and 4.2 with. So a small loss there is not ruled out. More batches and acknowledgements lengthen the turns that reads wait for.

## The floor

`tools/trial/syncs.c`, in that commit, has four bare writers on idle cores. This is how long an entry that comes at a random moment waits to be durable, in µs.

| | Xeon, three runs | EPYC, one |
|---|---|--:|
| as the log does it | 457 to 569 | 814 |
| the batch and the last one's record in one `io_submit` | 506, 539, and a stall | 918 |
| the batch, then its record, then the next | 450 to 575 | 782 |
| no record | 214 to 271 | 358 |

An idle cluster on the EPYC, at 1,000 a second, has a median of 1.3 to 1.8 ms. So 1.5 at 100,000 is out of reach there, whatever the loop does.

## Wrong guesses

- *A commit of six turns would become one of three.* The waits do shrink, but the loop spends the gain on two thirds more batches.
- *One submission for two writes would share a flush.* It saves 2 to 6 µs of the loop, and no waiting.
