# Handing an object to the next claimant

**Decision.** This was built, [taken out](#why-it-was-out-for-a-while), and put back at `de690dd1` so that the last check would cover it. On real processes it gains [half](#on-real-processes). A leader wakes the next claimant when the last one's withdrawal *enters* its log, and holds that claimant's read until the withdrawal is applied (X9, `TurnCaller`). Both are hints, and no format changes.
**It shortens [standing-queue](bugs/standing-queue.md), and does not end it.**

**The problem.** A claimant learnt of its turn only by renewing its claim, which is a logged write. Then it read. So an object stood idle for over a write's time in every turn.

## Why it was out for a while

- Seeds 1 to 500 passed with it, and so did the simulator's tests of contention, pauses and slow clusters.
- Of the 34 planted bugs of rules X1 to X13 that seeds should catch, 21 were caught and 12 were not run to an end. `loops-share-numbers` survived 513 seeds, as it [has survived 400 before](loose-ends.md).
- **Seed 514 failed with "the run spins",** with no bug planted, and with this change on top of `689d39df`. It was not traced, or tried without the change. That check was then a plain count of events, which has [misjudged a run before](loose-ends.md), and has since been replaced.
- It was never timed on real processes.

It does nothing for the callers of one program, who take turns without claims. On four cores of a crowded machine, 256 of them on one counter got 0.74 of the best number's rate without it and 0.77 with it, in one run each. The aim is 0.8, and the miss is not traced.

## What each part gains

Commits in 3 s on one counter, in the simulator, with up to 5 ms each way and one seed (`HandOverTest`). One program alone makes 160.

| 16 programs | |
|---|---|
| with no wake | 111 |
| woken, but the read is not held | 141 |
| **both** | **165** |

The first two are the planted bugs `next-claimant-not-woken` and `woken-read-not-held`.

## On real processes

Sixteen programs in one JVM each incremented one counter by transactions, on three nodes, for 4 s after 5. The builds ran in turn, beside another benchmark on other cores. They differed in [the pools of blanks](slow-shards.md) too, which this does not use.

| | commits a second |
|---|---|
| with no wake, and no read held | 398, 338, 374 |
| **with both** | **579, 569, 458** |

## What else was tried

These are the three slow scenes of `LedgerWaitsTest`, with six seeds each. A cell has the calls that failed, and the mean of each seed's longest call in ms. The promises allow no failure, and 1,500 ms for a paused node and 1,000 for a paused program.
The commit "Try shorter turns at claimed objects, each behind a property" has the code, but for the fourth row's one line. The first row already holds reads.

| | median with no fault | no fault | a node paused | a program paused |
|---|---|---|---|---|
| no wake | 465 | 58; 1,901 | 73; 1,947 | 6; 1,758 |
| a: the wake | 299 | 9; 1,648 | 4; 1,700 | 2; 1,557 |
| a and b: withdraw with each prepare, and wait twice for a lock of any rank | 302 | 0; 1,362 | 11; 1,696 | 0; 1,524 |
| a, b, rarer renewals, and a survey withdraws everywhere with its prepares | 306 | 19; 1,665 | 4; 1,758 | 6; 1,558 |
| a, b, rarer renewals, and claiming at the first conflict | 260 | 11; 1,464 | 3; 1,599 | 0; 1,480 |
| **a and c: a claimant remembers where it is first already** | **318** | **1; 1,499** | **1; 1,661** | **0; 1,516** |
| a, b and c | 335 | 4; 1,603 | 6; 1,623 | 0; 1,497 |
| the same, with claims that lapse in 250 ms | 324 | 4; 1,467 | 16; 1,640 | 0; 1,464 |
| a and c, with up to eight claimants for each loop | 327 | 26; 1,690 | 23; 1,747 | 9; 1,672 |

After the wake, the rows differ by no more than seeds do. So c was chosen on argument alone: without it, each renewal makes a claimant deaf to a wake until its other shards have answered again.

**Not built:** letting the body begin early, with its read parked at the shard for a whole turn. A frame that is unanswered holds up its session's window of numbers, and the program's report of its roots.

## Wrong guess

That turns would shrink to 0.6 of their length, and the queue would go. The count of trips held for one shard. But most of the bank's turns are on two, and still pass through three logs in a row: the prepare, the decision and its delivery.
In a trace, a claimant that was woken after such a turn often took 80 to 100 ms to reach its own decision. Only 10 of 587 turns ended in a conflict, so there is little waste left.
What remains is to take a log out of the turn, which [the booking replan](booking-replan.md#what-stands-between-this-and-10-ms) needs too.
