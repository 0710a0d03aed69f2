# departed-not-silent: a program that closed as a cycle began could abandon it

**Status.** Fixed.

**Found by** a tester, in the nodes' logs.

**How it showed.** With 25 programs leaving each second, about one cycle in 25 was abandoned for a silent party. In an outage, that also made all
garbage old.

**Cause.** A program's lease is forgotten when it leaves, and the silence of one with no lease was counted from the clock's zero.

**Fix.** One that has gone is not silent.

**Tests.** `AbandonedJoinTest.aProgramThatLeavesAsACycleBeginsDoesNotEndIt` fails without the fix.

**Cost.** None.
