# operations-12: `recover --gone` warned of a loss that could not happen

**Status.** Fixed.

**Found by** the simulator, in seeds 918438 and 966983.

**How it showed.** One disk was lost, and a former member still had an old copy. The command said "CONFIRMED WRITES MAY BE LOST", and the
shard stayed down until the operator accepted that.

**Cause.** Each copy named witnesses from its own log as well as from the best one, and the coordinator joined them all. The old copy named
a second node that had no copy any more.

**Fix.** A member takes its witnesses from the best log alone. That came with the fix of [operations-7](operations-7.md).

**Tests.** `GoneForGoodTest.aFormerMembersOldCopyIsNoSecondLostDisk`. Both seeds pass, but other changes have made them different runs, so
that shows little.

**Cost.** None.
