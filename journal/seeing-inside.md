# Seeing contention and memory

**Decision.** A shard names a conflict's object, type and field in its reply. Programs count their own attempts, and tell the coordinator. `top` has each leader
sample its requests, and `du` has it scan its slots, only while an operator asks. [The manual's page](../docs/operating/contention.md) says how to use them.

## The problem

At 97 commits a second, with three attempts each, `status` said "All is well", and the exception said only that something had changed.

## Naming a conflict

| Option | Verdict |
|---|---|
| The client reads everything again, and compares | Not built. It is a round trip for each conflict, and names what has changed since, which need not be the cause. |
| Each guard, edit and lock check notes what it is looking at | Not built. It is a hook in every one, on the path that succeeds. |
| The leader adds names to the frame that it sends, and records none | Not built. A reply that is sent again would differ from the first. |
| **`Op.read` marks the reader, and a failure reads that one operation again** | One store for each operation. A whole image is compared field by field, which is no more than the request brought. |

The reply is recorded, and its length decides what later finds room (U3). So the culprit has a fixed 16 bytes, and comes only from protocol 11. A key goes as its hash, which
the client matches against its own guards. The message is put together only when it is asked for, since a third of the benchmark's commits lose and nobody reads why.

## Who counts

The design had shards count conflicts, and `status` go by those. **That would have missed the very case that was complained of.** With 48 callers of one program on one
counter, the shard saw no conflict at all: each transaction gives way once in its own program's queue (X9), and then commits. So programs count, and add that to each renewal,
with the first 128 losses as a sample of where. A coordinator of 0.1.0 passes over the extra bytes, so that needs no switch.

The same run loses exactly half of its attempts, so "most" would have been a coin's toss. The notice comes at 40%. It is no problem in `status --check`'s sense, since that
would hold up a rolling restart for something that a restart can't cure.

## Sampling

Requests are sampled, and not uses of objects, so that one which checks and then writes an object counts once, and the others pay for a countdown and some tests for null. The
gap grows from 1 to 32 as requests go by, so a shard with 97 commits a second is counted exactly. Each table is Misra and Gries's, with 512 rows. DataSketches has that
sketch, but a row here also carries a key and programs, and the table is 40 lines.

**Wrong guess: that the busiest orders are the most written.** At 20,000 replans a second they were. In an overload, with a p50 of 36 ms, nine lists of ten had 45 different objects between
them: an order can be replaced only once in a round trip, so hundreds tie. Objects that change are now ranked by their reads and writes together. One list of everything would have
been mostly the index's pages, so what is only read has a list of its own.

An operator asks again until the answer is there, by a number of its own. A held answer, as `why` has, would need a deadline as long as the sample, and a dead node would use all of it.

## Measured

All of this is from a machine that other work shared, with the data on a tmpfs. **No run on a quiet machine has been made,** and none against the commit before, so the cost of
naming and counting while nobody looks is known only from the profile. `tools/top-cost` ran the benchmark on three nodes of one core each, with three planners and 90,000 replans a second offered.

| | |
|---|---|
| Of the ten busiest orders, `top` found | 10 in 5 s, and 9, 10, 10, 10, 10 and 10 in six samples of 4 s |
| The sampler's share of the nodes' loops, by async-profiler while `top` ran | 1.9% (46 of 2,361 samples; 1.8, 1.8 and 2.3% by node) |
| Finding culprits, in the same profile | 0.3% (6 samples) |
| Requests a second with a sample, over those without, in alternate windows of 2 s | 1.04 over eight pairs, in an overload. 0.95 over six, in a run whose first two pairs were still clearing a backlog, and 1.01 over its last four. Windows differ by 10%, so this can't show 3% |

`du` scanned 12,012,001 objects of nine sizes, on three idle nodes that shared four cores with the command and a probe. It took 3.4 to 3.7 s, start-up included, and its objects and bytes equalled `status`'s exactly.

| Run | Most of a turn spent in slices, in processor time | by the clock | The probe's slowest read |
|---|---|---|---|
| None | 1.0 ms | 4.1 ms | 8.2 ms |
| First, with the scan not yet compiled | 2.4 ms | 5.3 ms | 15.9 ms |
| Second | 0.6 ms | 1.4 ms | 11.5 ms |
| Third | 0.6 ms | 1.4 ms | 5.3 ms |

The slices keep to the bound in processor time. The clock and the probe also have the wait for a core in them, and the probe saw 28 ms later on, while other commands started.

## What it does not do

- A program of 0.1.0 counts nothing, so its own queue's losses are seen nowhere.
- Lock waits and queues are named by the operation that met them. A typed read checks the type first, so it often names the object and no field.
- After a migration, a shard names an object by its new place and a program's own queue by its home, so `top` may give it two rows.
