# tester-ops-7: `recover --gone` waited in silence when no spare had room

**Status.** Fixed.

**Found by** a tester.

**How it showed.** The only spare was too small. The command said that each shard needed only to change its members, and then nothing until
its hour was over.

**Cause.** `NodeRemoval.ofLed` counted any node that was up as a spare.

**Fix.** It asks the planner whether one has room, and otherwise says "Start another".

**Tests.** `RecoveryLimitTest.aNodeThatIsTooSmallIsNoSpare`.

**Cost.** None.
