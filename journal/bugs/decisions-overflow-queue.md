# decisions-overflow-queue: transactions that emptied wide objects made a cycle give up

**Status.** Fixed.

**Found by** an independent check, by reading. A unit test then showed it. It was not tried on real processes.

**How it showed.** Beside a queue that was three quarters full, three small prepares each emptied an object of 200,000 references. Their decisions overflowed the queue, and the cycle was given up. Nothing live was freed.

**Cause.** G9 held back only a program's frames, by what they cut as they were applied. A prepare cuts nothing, and its decision can't be held back.

**Fix.** The lock table counts the references of the wide objects that prepared transactions will replace. A leader keeps room for those, and takes a program that prepares many for one that floods. It is only pacing, so no checkpoint has the count.
A count that has not changed for a second is left out, or a silent home would hold up wide writes.

**What is left.** A program's first such frame in a cycle is not read beforehand, as for any small write. A migration's cuts are counted when it is asked for, and not when it ends, but they come no faster than its objects cross the network.

**Tests.** `FloodedSatbQueueTest.soDoThoseThatArePrepared` and `aSilentHomeHoldsNoWriteForLong`.

**Cost.** A prepared write counts for all of its object's references, however few it changes. So wide writes may wait somewhat sooner.
