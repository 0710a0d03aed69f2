# starved-by-plain-writes: a stream of plain writes makes a transaction lose every attempt

**Status.** Open.

**Found by** an independent check.

**How it showed.** One program called `getAndAdd` on a counter 100 times a second. Another's transaction read and set it, with a body of 300 ms, and lost every attempt until its deadline. Bodies of 20 ms starved too, once their queue lasted 250 ms.

**Cause.** In `Dispatcher.giveWay`, each plain call gives way for 250 ms from its own start, and then ignores claims. So a stream of them is only shifted by 250 ms, and lands at its full rate.

**Fix.** None yet. Have the shard alternate: let the waiting plain writes in together between two turns, and keep them out during one. A plain call could then wait for a whole turn.

**Tests.** `TakingTurnsTest.andBesideAddsToItsOwn`, which is expected to fail. In the one before it the adds go to another object, and it passes.

**Cost.** None.
