# Waiting for a lock

**Decision.** A leader wakes the sessions that it has turned down when the lock's holder is decided (X16). A transaction with a single attempt loses at once if its commit finds a lock on something that it has read.
Its reads still wait.

## The problem

A booking replan commits in two rounds, and a hot order's legs are locked for most of the time. A request that met a lock asked again after 0.5, 1, 2, 4 and 8 ms, and each try of a prepare went through the log. Half of the prepares that met one
waited, by wait-die, only to find that the leg had changed. That was the tail.

## Waking

- **The waiter waits in its program.** A request that was held at the shard would stall its session's later writes (R5) and its program's report (G2).
- **It waits for a transaction, not for an object.** The design woke by object: all readers, or one writer. But a refusal already names the holder's rank, a decision is then one look-up however many locks it has,
  and a reader of a busy escrow or leaf is not woken by every other add or key. So the token is the rank, in the existing `WAKE` frame, and no format changes.
- **A wake can overtake the refusal,** which may be waiting for a follower's word (R2). The client keeps its last 256 wakes.
- The timer stays, at an eighth of the pace, for failovers and lost frames. Against nodes of 0.1.0, which wake nobody, a first wait is therefore 4 ms where it was 0.5.

## Variants

All were switches in one build, changed between the steps of one run: four nodes on 8 cores of a shared machine, 100,000 orders, 3 s for each step. The figures are p50 / p99 in ms. Steps with a \* lost over 100 ms to the host.

| | 30,000 offered | 60,000 offered | won of 60,000 |
|---|---|---|---|
| polling | 3.0 / 13.6; 3.6 / 15.8\* | 8.7 / 58\* | 38,397 |
| wakes | 3.0 / 10.7; 4.6 / 16.2\* | | |
| **and a commit loses at once** | 3.0 / 7.6 | 5.5 / 14.8; 6.0 / 13.4 | 39,624; 39,089 |
| and a read loses at its second holder | 2.6 / 7.0 | 5.4 / 12.4; 5.6 / 12.6; 6.1 / 16.5\* | 39,864; 39,520; 39,157 |
| or a read loses at once | 2.5 / 5.9 | 4.5 / 13.6; 4.2 / 11.4 | 39,353; 39,682 |
| the fourth row, and the decision posts the immutable objects | 2.6 / 6.8 | 5.8 / 12.7; 5.6 / 13.6; 6.0 / 16.6 | 39,189; 39,805; 39,340 |
| and those for shards that take no locks | 3.3 / 8.9 | | |
| and all of them | 3.8 / 9.6\* | | |

No variant wins more replans. They differ in how soon the losers hear.

- **Reads that lose at once were left out,** though the design had them. Locks outlast the answer to their commit by a delivery. So a program that calls `transactOnce` twice in a row, with no rival at all, would lose the second to the first.
  Losing at the second holder has no such fault, but a single attempt could then never read a field that others keep adding to. It gained a tenth of the p99.
- For the same reason a commit loses at once only on an object that it has read. A blind write still goes by rank.
- **Posting with the decision gained nothing.** I had expected a read of two steps in place of four, from [the home's copies](home-copies.md). But the legs are mutable, and are read at their shards anyway, and each posted object passes through two logs.
  It was a switch in a throwaway build, and was not committed.

## Measured

Both changes together, against their parent, in turn on a separate machine of 32 cores: four nodes on 8 cores, and 250,000 orders. A plain bench ran on the other half of the machine, to time [the copies](home-copies.md) in the same run.
**That was a mistake, since the two shared a disk,** and no step met 10 ms with either commit. A \* marks a step in which the disk stalled for over 15 ms.

```sh
./driftwood bench --plain --orders-per-node 500 --node-cores 0-7 --planner-cores 8-15 --rate 100 --warm-up 0 --seconds 1 \
    --step bookings,rate=30000,orders=250000,warm-up=15,seconds=4    # and then 50,000 and 75,000, each with warm-up=2
```

| offered | p99 before, ms | after | won before | after |
|---|---|---|---|---|
| 30,000 | 41, 203\*, 42 | 168\*, 17, 36 | 21,710; 18,380\*; 21,667 | 17,915\*; 21,259; 20,384 |
| 50,000 | 63, 397\*, 301\* | 31, 231\*, 32 | 32,600; 29,031\*; 31,835\* | 32,835; 24,259\*; 32,126 |
| 75,000 | 74, 42, 239\* | 31, 24, 33 | 46,222; 49,237; 41,098\* | 47,544; 48,602; 46,374 |

So the p99 is about halved, and as many commit as before. **The aim of 50,000 commits a second within 10 ms is missed.** The best that was seen within 10 ms is the 22,800 of the variants' third row, and 39,000 took 13 to 15 ms. No search was run.
Three other runs on a shared machine, two of them beside the whole test suite and one under a profiler, had a p99 of 22 ms or more at every rate.

At 60,000 offered, a node's loop spends 26% applying, 14% on reads, and about a fifth polling for input. No method of the locks or the outbox takes over 4%. What remains is two synced rounds in a row, and a third before the next replan can read.

With 256 callers on one counter, a real cluster now commits 0.93 of its best rate, and refuses none. That was run once, and not on the parent, so it may owe nothing to these changes.

## What this does not help

`transact` and `map update` in `./driftwood calls` take no locks: each is one write at one shard. Their 256 callers pick keys by Zipf 0.99, so a tenth of the calls want one key, and each of those needs a read and a synced commit
after the last has ended. That caps the whole at ten times what one key can do, and the callers queue there. To pass it, a loop's next transaction would have to read its predecessor's value before that has committed. That was not built.
