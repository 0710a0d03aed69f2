# starved-by-plain-writes: a stream of plain writes made a transaction lose every attempt

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** One program called `getAndAdd` on a counter 100 times a second. Another's transaction read and set it, with a body of 300 ms, and lost every attempt until its deadline. Bodies of 20 ms starved too, once their queue lasted 250 ms.

**Cause.** In `Dispatcher.giveWay`, each plain call gave way for 250 ms from its own start, and then ignored claims. So a stream of them was only shifted by 250 ms, and landed at its full rate.

**Fix.** A transaction that loses in its turn makes its next claim firm, and the shard keeps those calls out during a firm turn too. No claim is firm twice running, so they get in between turns. A longer wait for every claim was rejected, since a standing queue would only shift the stream further. The first try let a call pass a firm claim after a quarter of its deadline. With a deadline of 2 s that was too soon, and it is now half.

**Test.** `TakingTurnsTest.andBesideAddsToItsOwn` and `aStandingQueueAndAStreamOfPlainAddsBothGetThrough`.

**Cost.** A plain write can wait 750 ms for transactions, and not 250. In protocol 10, `CLAIM` and `IGNORE_CLAIMS` do more. Calls of the last release's clients, and [calls that are short of time](starved-by-hasty-writes.md), still pass a firm claim.
