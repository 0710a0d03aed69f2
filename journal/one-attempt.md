# One object for an attempt

**Decision.** An attempt at a transaction is one object: a `Workspace`, which its body fills, extended by an `Attempt`, which takes that to an outcome. Open calls
and bodies are listed in pages that need no lock to leave. There is no arena of wire bytes, views are made as a reply is read, and requests still hold their own references.
**The aim, 8 µs of a planner for a replan, was missed.** These steps take about a tenth off.

**The problem.** A saturated planner took 18 to 20 µs for a replan, so six of them could not feed much over 300,000 a second. An attempt was a dozen objects that pointed at each other, with a
future between most steps, and `Transaction` was at the limit of 600 lines.

## How it was measured

The shared machine's speed drifts by a third within minutes. So a scratch program kept 320 replans in flight against four nodes, with a linger of 0.7 ms, and two to four builds of it took
turns of 200 ms on one core. Its figure is the loop's time for a replan, the kernel's included. Compare only within a row. Two JVMs with the same build differ by up to 3%, so
smaller things were tried by a switch that flipped every 100 ms within one JVM, 100 times.

The kept steps were also timed together, in turn with `cd79f8ed`, on a machine of 32 cores that ran nothing else but whose host was busy. Its other half ran [the blocking replan](blocking-calls.md#a-shared-timer). Data was on a tmpfs.

```sh
./driftwood bench --plain --orders-per-node 100000 --linger-us 600 --warm-up 24 --seconds 6 --node-cores 0-7 --planner-cores 8-15 --planners 4 --rate 180000
```

| | before | after |
|---|---|---|
| µs of the planners for a replan | 22.2, 28.1, 21.0 | 23.2, 19.5, 18.5 |
| thousands missed | 27, 188, 0 | 45, 0, 0 |

The medians differ by 12%, but the ranges overlap, and the runs that missed were overloaded. So trust the table below for the size of the gain.

## Each change

Single runs on the shared machine:

| change | µs without | with | bytes | |
|---|--:|--:|--:|---|
| Open calls and bodies in a `Roster` (`e38d8a3b`) | 16.64 | 15.66 | −260 | kept |
| `Attempt` (`1ca9f90e`), with two futures fewer | 15.35 | 14.72 | −350 | kept |
| Fewer passes over a commit: sizes summed as they come, an insertion sort, own handles straight into images, a larger first root set (`3f85cbf8`) | 13.94, 14.17 | 13.86, 13.91 | −110 | taken back |
| Prefetching a reply's objects one level at a time, for all its requests | | +1.4% | | lost |
| No prefetching at all | | +1.8% | | so it stays |
| The JIT's default inlining | 14.55 | 13.91 | | as [before](client-cost.md), not taken: it compiles for longer |
| No unrolled loops; the same with default inlining | 15.03 | 15.27; 14.80 | | nothing |
| A young generation of 32 MB; of 8 MB; prefetching further ahead of allocation | 14.11 | 14.30; 14.49; 14.58 | | lost |

### The roster

A call went into a concurrent hash table, which took an identity hash from the JVM, and had a future chained to it to take it out. The plan was an intrusive list, linked by the loop. But a call can be
completed or cancelled on any thread, and some work never reports on a call that was cancelled. A list would need a lock or a message for each of those. So the loop writes the call into the next line
of a page of 32 as it leaves the mailbox, and whoever completes it writes null there. No line is used twice, so there is no race, and a page is dropped once it is empty.

### The attempt

The classes of the public package may not form a cycle of over five, and `Scope`, `AsyncScope`, `Transaction`, `Expectations` and the runner already did. So `Attempt` knows nothing of `Transaction`, which is
only its public face. `TransactionRunner` has no state, and what one attempt hands to the next is in `Attempt.next`. `ChangeSet` stays a record of three fields, since contention and channels take it.
The code is flatter, with no class three deep, and `Transaction` has 430 lines. It is **not shorter**: those files had 1,660 lines, and have 1,700.

## Not built, and the most that each could gain

The plan expected 11 to 12 µs with these. A throwaway left the work out, or did it twice, to see what it costs.

| | bound | why less |
|---|--:|---|
| **An arena** that the body writes wire bytes into | 5.5% for all the encoding, and 3.3% for making four images more | The bytes must still be written once, and copied once, since puts must ascend by blanks that only the loop has. A record's accessors are the application's code, and run without the attempt's monitor. So a shared arena needs the monitor twice for each object, where an array of its own needs it once, and comes from the thread's own buffer anyway |
| **The attempt as the only holder** of roots | 1.4%, with neither requests nor replies' references held at all | Something must hold them. And a write that outlasts its scope would need a holder after all (T1) |
| **No monitors** in an attempt or a scope | 2.5% (13.78 and 13.88 µs, against 13.56 and 13.40) | A body's threads may share it |
| **Views made lazily** | not timed | A replan looks at all seven, and the reply must be walked anyway to find what it lacks |

## What is left, beside the floor

By `perf`, the loop's own code is 200 KB, and no compiled method has 4% of its time. Of 14 µs on the crowded machine, roughly, by async-profiler:

| | µs |
|---|--:|
| sockets and the kernel, at 0.09 packets for a replan | 2.1 |
| the example's own draws, checks and records | 1.7 |
| planning and encoding a commit, with its blanks | 1.7 |
| sessions: dispatching, exporting, packing and settling | 1.9 |
| records, handles and snapshots from views | 1.1 |
| images from records, and the body's other calls | 1.0 |
| walking replies, and holding what they name | 1.0 |
| first touches after a round trip | 0.8 |
| beginning and ending the scope and the attempt, futures and the mailbox | 2.0 |
| other | 0.7 |

The floor's client takes 4.3 in all, and has the first two rows and little else. Atomic instructions are a tenth of the loop's own time. Most are the futures that the caller chains, and the monitor that lets a body's threads share it.

**Wrong guesses.** That the time was in the objects of an attempt and their misses: to merge six of them, and drop two futures, gained 4%. And that fewer passes over a commit would show: they gained 1%.
The gains that were real each removed a trip into the JVM or the kernel, or several atomic instructions at once.

Below saturation the largest cost is still packets. A planner at 35,000 a second took 23 µs, of which 9 were sockets and frames. That part shrinks by itself as the load grows.
At 320,000 a second the bench's six planners kept 4.9 to 5.7 cores busy. Eight did no better: in three runs each their p50 was 29, 11 and 16 ms, against 10, 25 and 17.
