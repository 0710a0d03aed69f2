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

## What this does not help

`transact` and `map update` in `./driftwood calls` take no locks: each is one write at one shard. Their 256 callers pick keys by Zipf 0.99, so a tenth of the calls want one key, and each of those needs a read and a synced commit
after the last has ended. That caps the whole at ten times what one key can do, and the callers queue there. To pass it, a loop's next transaction would have to read its predecessor's value before that has committed. That was not built.
