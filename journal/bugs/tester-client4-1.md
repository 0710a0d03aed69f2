# tester-client4-1: a transaction that lost on a named root never got its turn

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** One program replaced a root 100 times a second. Another's transaction of 30 ms read that root and replaced it, and was refused at its deadline
every time, after about 80 attempts. With a field in place of the root, every call committed. There was no fault, and nothing was lost.

**Cause.** Only objects could be claimed (X9), so the slow transaction went on racing the quick one.

**Fix.** A root is claimed as an object is, at the roots' shard, under a key that is made of its name's hash and is no object's (`Refs.claimOnRoot`). A write that would change a
claimed root gives way. Roots whose names share a hash only share a queue.

**Tests.** `ContentionTest.aSlowBodyGetsThroughWritesOfANamedRoot`, against transactions and against plain calls. Both fail without the fix.

**Cost.** A plain write of a root that transactions queue for waits up to 250 ms. No layout changes, but an entry can have another outcome, so it needs disk version 6 and wire version 7.
