# Transactions that keep losing

**Decision.** After four conflicts a transaction claims its objects and waits in a queue for them. The claims are advisory: they keep other writers away for a
moment, and the commit validates as ever. [docs/internals/transactions.md](../docs/internals/transactions.md#contention) has the rule, X9.

## The problem

Torture saw transactions use up their 2 s with no fault at all. Wait-die lets one of those in a conflict win, but its order is drawn afresh for each attempt, and a reading
that has gone stale fails whatever its rank. So an old transaction had no advantage, and a slow one a handicap. `ContentionScene` showed how bad that is: beside
eight short writers, 14 of 15 surveys of 50 objects were refused. So were 14 of 15 bodies of 50 ms, beside two callers of `getAndAdd`.

## Options

These are in the simulator, with 5 ms each way, a deadline of 2 s, and one seed. Each cell is calls done / refused, and the longest in ms. Alone, a transaction takes 33 ms.

| | backing off only | claims by age, after 5 | queues, after 2 | **queues, after 4** |
|---|---|---|---|---|
| 64 callers, each on 3 of 200 objects, 10 s | 3,502 / 10, 1,752 | 3,484 / 0, 1,197 | 2,760 / 0, 680 | 3,478 / 0, 1,096 |
| 8 callers, each on 2 of 4, 30 s | 758 / 20, 1,965 | 722 / 0, 1,195 | 788 / 0, 429 | 788 / 0, 684 |
| 16 callers on one object | **1,612** / 38, 1,949 | 813 / 0, 1,049 | 955 / 15, 577 | **948** / 0, 637 |
| 18 a second on 2 of 4 | 559 / 0, 1,492 | 551 / 8, 1,969 | 559 / 0, 860 | 559 / 0, 891 |
| 32 a second on 2 of 4, which is too many | 512 / 467, and 7 unknown | 472 / 510, and 4 unknown | 667 / 319 | 671 / 315 |
| surveys of 50 objects | 1 / 14 | 40 / 0, 976 | 75 / 0, 359 | 50 / 0, 575 |
| and the writers beside them | 4,419 | 3,969 | 3,463 | 3,857 |
| bodies of 50 ms | 1 / 14 | 34 / 0, 895 | 70 / 0, 249 | 43 / 0, 625 |

**Claims by age** (`12b03856`) have no queue. A claim takes all its objects or none, and takes them from anyone younger, as in Polaris. Nobody waits while holding something, so there
are no convoys. But the objects stand idle while the losers sleep, and a claimant is often displaced in mid-attempt.

**Queues** (first in `e3f58bb0`) hand over in order, and each claimant knows how far it has to go, so it can be refused as soon as that is too far. Their cost is the convoy: a claimant that is first for
one object keeps it idle while it waits for another. That cost a fifth of the rate when two conflicts were enough, and nothing that shows at four.

**The price** is one object that everybody wants: 41% fewer transactions. A lucky caller used to win again and again while the others slept, and now each turn has a round of
claims in it. Such an object is better served by `getAndAdd` or `compareAndSet`.

Real processes agree. With `--delay 5`'s proxies and a deadline of 5 s, in one run of 6 s for each scene, before and after:

| | a second | longest, ms |
|---|---|---|
| 64 callers, each on 3 of 200 | 202, 202 | 3,409, 1,294 |
| 8 callers, each on 2 of 4 | 13.9, 16.6 | 3,088, 724 |
| 16 callers on one object | 32.7, 19.6 | 3,991, 974 |
| surveys of 50 objects | 0.2, 1.3 | refused, 771 |

**Not built.** Claims in the leader's memory alone would need no log, but could only be enforced on reads, since a write's outcome must be the same on every member. Then one claim on an object that
everybody reads, such as a map's root, would stop them all. Taking the existing shared locks ahead of the reads would work, but those can't lapse without asking the home, and have no order.

## Wrong guesses

- **That the queue was hopeless.** The first trial, on real processes, fell from 120 transactions a second to 21, and that was put down to convoys. Its transactions chose their
  objects afresh in each attempt, so they queued for objects that they would never use. Claims by age were built because of that, and only the simulator showed the mistake. A body that really behaves so gains nothing from a claim.
- That meeting a claim should not count as a conflict, lest each claim breed more. Claims by age needed that. With queues it only lengthened the tail, from 668 ms to over 1,000.
- Refusing when the queue would take half of the time that is left made the median under overload 1.3 s in place of 1.75, but also refused one call in a thousand that had time enough.
