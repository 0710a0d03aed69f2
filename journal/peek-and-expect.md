# Peek and expect

**Decision.** `tx.peek()` is a read-only scope on the attempt's own handles. `tx.expect` puts into the commit the guard that a read would have left, and the client finds out afterwards whether that is what failed (X14). The protocol does not change.

**The problem.** In [the planning bench](planning-bench.md), a replan that chose among 20 voyages committed a twentieth as often as one that did not. An optimiser that thought for a second never committed, and its place in the queues took the others' p99 to half a second. Both depended on everything that they had looked at.

## Options

- **`scope.get` in the body** was an unvalidated read already. But it has a deadline of its own, its handles pile up through every attempt, and nothing stops a write on it.
- **A new guard whose failure names itself** would save the reads after a conflict, at the price of a new operation in logs and an upgrade. Conflicts are 1% of attempts in the plain replan, so it was not built.
- **A validated read at the call, and a comparison in the client,** is simplest. But a change after the call runs the body again, which for the optimiser is another second, and the read costs a request.
- **Believing the read that follows a conflict** is wrong: the expected value may have come from a read that is stale too, and then no serial order explains the exception. So a mismatch is validated with the attempt's reads, as a refused add is. The price is that a field which changes yet again in that moment runs the body again.
- **A key's guard** needs its leaf and the leaf's tag, so the key is looked up, but only once the body has returned. The same path serves fields that have several stored forms, or that older objects lack, where a guard on bytes could fail for ever while every read agreed.
- **A shard accepts a guard on an immutable object.** The typed call knows from the record. The untyped one reads the object. A `GROW` of nothing would have been refused too, but would turn a transaction that only reads into a write.

## What it gains

`./driftwood planning --node-cores 0-7 --planner-cores 8-15 --callers 256 --warm-up 10 --seconds 6`, three runs of each in turn on a 32-core EPYC, with uniform keys. Both sides have the two changes of the next section. A second cluster ran on the other 16 cores until the choosing job or so. Every audit passed.

| | with validated reads | with `peek` and `expect` |
|---|---|---|
| choosing: commits a second | 717, 703, 681 | 9,600, 8,950, 9,119 |
| requests for each | 186, 189, 194 | 50, 50, 50 |
| attempts for each | 3.5 | 1.15, 1.14, 1.12 |
| p99, ms | 897, 998, 1,069 | 95, 105, 100 |
| the optimiser's calls that committed | 0 of 6 | 18 of 18, each at its first attempt |
| the others' p99 beside it, ms | 492, 481, 482 | 6.3, 7.3, 8.6 |
| the others' p99 before it began, ms | 7.3, 6.7, 7.2 | 6.5, 5.7, 5.3 |

The aim was that the others' p99 rises by under a fifth. It changed by -3%, +29% and +62%, so **that is missed in two runs of three.** Each figure rests on the slowest 60 of 6,000 calls, and the cause was not traced.

Choosing still took 50 requests, until [estimates](#estimates).

## Two small changes to the indexed replan

- A transaction's new objects go to the shard of the first map entry that it writes, in preference to that of the first counter that it adds to. A plan then lies beside its order, and not beside a voyage.
- A put to an indexed map takes the old keys from an immutable value that the transaction has read already.

Indexed replans with 100,000 orders and 256 callers, in three runs of 5 s. Two clusters ran at once. Rows accumulate, and only rows on the same cores ran in turn. The halves of the machine may differ, so the step from the second row to the third is not a clean comparison.

| | cores | commits a second | requests for each |
|---|---|---|---|
| neither | 16-31 | 10,843, 11,046, 10,673 | 18.6 to 18.8 |
| beside the map entry | 16-31 | 12,291, 10,117, 10,794 | 18.2 to 18.3 |
| and the value reused | 0-15 | 13,225, 12,900, 13,131 | 17.1 to 17.3 |
| and `expect` | 0-15 | 15,007, 14,314, 14,159 | 14.2 to 14.3 |

The first change saves half a request, and **its gain in commits is within the noise.** It is kept for that half request. The second saves one. An earlier run lost these lines to a filter on its output.

## What the simulator catches

It catches `mismatch-believed` at seed 5, and `expectation-not-checked` at seed 24. A third bug left out the guards of a key's look-up, so that the key could change just before the commit. **It survived 300 seeds,** until the simulator was given [runs that expect all the time](cheaper-indexes.md#what-the-simulator-catches).

## Estimates

Once the indexed replan took 5 requests, choosing should have taken 25. These are its requests for each commit, counted by class and outcome (`3c644e0b` has the counter), on four cores of a shared Xeon.

| | 256 callers | 1,024 |
|---|--:|--:|
| peeks that were answered | 21.1 | 28.3 |
| peeks that met pending adds | 4.8 | 19.7 |
| claims, and their withdrawals | 0.6 | 8.1 |
| look-ups, of which a second attempt makes many | 1.5 | 8.5 |
| prepares, decisions and aborts | 3.9 | 5.6 |
| all | 31.9 | 71.6 |

A peek waits for a voyage's pending adds. After three tries it claims the voyage, that turns adders down, and each of those peeks at its twenty again.

| option | |
|---|---|
| No peek ever waits for adds | A program with no rival could commit an add, peek, expect what it saw, and fail, since a decision reaches a participant after the caller has been answered. Not built |
| Wait only for the adds that the first try met | It keeps a program's own adds in sight, but is not linearizable either, and most of the repeated tries stay. Not built |
| A peek never claims | It could starve at a busy counter. Not built |
| **The caller says that it can do without the latest adds** | `estimateAll`. It is a flag of `FOLLOW`, which the release ignores, so it needs no upgrade. A logged read ignores it too, since members must agree |

`./driftwood planning --node-cores 0-7 --planner-cores 8-15 --jobs indexed,choosing --callers 256,1024 --warm-up 13 --seconds 4`, three runs of each in turn on an EPYC, with data in memory and bookings on its other half. Its host took time in the first two pairs. Every audit passed.

| | exact peeks (`2ded6fbb`) | estimates (`a49eb6df`) |
|---|---|---|
| 256 callers: thousands of commits a second | 15.1, 17.0, 18.1 | 22.2, 23.9, 27.9 |
| 1,024 callers | 16.3, 16.5, 18.1 | 34.3, 34.0, 39.2 |
| requests for each | 53 | 25 |
| p99, ms | 293, 269, 245 | 98, 124, 91 |
| `indexed` in the same run | 39.2, 40.5, 44.9 | 39.8, 43.3, 43.6 |

**It is a weaker read,** and Valkey's script sees exact counts. The bench checks 50 choices one at a time, and now waits before each until the last booking has arrived. The simulator checks only that an estimate is within its bounds. `HotObjectTest` checks that it never waits or goes back, and Python does not have the call.
