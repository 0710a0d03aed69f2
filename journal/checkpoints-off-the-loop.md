# Packing a leader's checkpoint on the second thread

**Decision.** A leader's loop only copies its checkpoint out of the heap. The second thread packs the chunks, takes their checksums and lays them in the file's pages, as it now does for followers too.
By itself the leader's packing takes **about 2% off a replan's mean time near the peak, and 3% off its 97th percentile.** At 300,000 a second those were 4 and 5%.

**The problem.** At 340,000 replans a second checkpoints took 3.8% of a loop: 2.4 for its own, and 1.4 for the checksums and pages of its followers'. A node's three members take turns, so its own comes at about three times that share for a fifth of the time.
[It had been weighed before](cheaper-turns.md#weighed-and-not-built), and left because the bytes would cross between cores twice.

## Options

| | |
|---|---|
| Lend only the packing | The packed bytes come back to the loop for their checksum and the page. Not built |
| **Lend the pages too** (`CheckpointPages`) | The bytes cross once, and the loop only submits full pages. A follower's never reach the loop, and are copied once less |
| Have the other thread read the heap, [as a loan does](scanning-off-the-loop.md) | The copy is a quarter of the work. But a checkpoint writes blanks' cells, and shares its cursor with the copying on write, so a sequence lock would not do. Not built |
| Copy nothing after a turn of over 0.7 ms | Built as a variant. The mean moved by -1.1 to +2.0% in six windows, so it is left out |

## What keeps it safe

- The file's bytes are as they were, and so is the pace. That is now charged when a chunk is copied, at the ratio by which the earlier ones were packed.
- The loop goes on copying while a batch is away, up to 32 chunks. With one batch at a time, a checkpoint would go at the pace of the other thread's queue, and fall behind the log.
- A checkpoint with 8 MiB copied on write is packed on the loop, as before, once its batch is back.
- An abandoned checkpoint does not give its pages back, since the other thread may be filling them.
- A member that is elected while the other thread still owes it a slice packs on the loop until that is done.

`BusyLeaderTest` holds the other thread up. The simulator's second thread takes up to 50 ms, so seeds meet elections and cuts while a batch is away.

## Measured

By [switching within a run](replicating-first.md#method). The variant packed the leader's chunks on the loop, so the followers' 1.4% is in neither figure, and was not timed by itself.

| packing on the loop costs, % | 300,000 a second | 340,000, overloaded |
|---|---|---|
| of the mean | 4.5, 2.9 | 1.7, -0.6 |
| of the 97th percentile | 4.8, 5.1 | -1.8, 3.0 |

The standard error of each is 2 to 3. Checkpoints and the lending of followers' entries now take 2 to 3% of a loop by the probes, which leave out the submitting of pages. In the profile before they took 6.

**It did not part the slowest replans from checkpoints.** At 300,000, 58 and 61% of all replans still met some leader's checkpoint, and 87 and 85% of the slowest 1% did.
What is left of it on the loop is the copy, and the copying on write, which is part of applying.
