# queue-kept-in-outage: a linked queue grows without bound during an outage

**Status.** Open.

**Found by** an independent check.

**How it showed.** A program kept linked queues of a fixed length, and an idle program was killed. Partial cycles completed, but the heap grew at the rate of allocation, to 11 and 20 times the live objects.

**Cause.** Every old object is a root of a partial cycle (`CycleState.preOutage`). The element that was last when the outage began soon becomes garbage, but still points to the next, and so to every later one. From reading, the forwarders of an object that keeps migrating make such a chain too.

**Fix.** None yet. An absent party really might hold that element, and could follow the chain when it returns, so no general cure is known. A program that was never handed a reference could be left out, but that would help only in the narrowest case.

No collector can keep the bound in general. Take two runs in which a program has read the queue's last element and then falls silent. In one it has let go and died. In the other it is only paused, and within its lease it wakes and follows the links, through every element that has been added since. Until it wakes, the cluster sees the same in both. To free any of those elements would free a live object in the second run, so all must be kept in the first too, however many there are.

**Tests.** `GarbageInAnOutageTest.andOneThatDoesNot`, which is expected to fail. The one before it clears each removed element's link, and passes.

**Cost.** None.
