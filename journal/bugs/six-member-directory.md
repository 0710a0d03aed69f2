# six-member-directory: a directory that had been forced on kept six members

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** Two members of the directory were replaced while they were down, and came back in a power cut that a third did not survive. After `recover --gone` the directory had six members,
and `status` called that settled. So a majority was four, and after a power cut it waited for six nodes. Nothing was lost.

**Cause.** A forced recovery takes every survivor, former members too. The planner brought a shard back to its size, but took a member from the directory only if one host had half of them.

**Fix.** `PlacementPlanner.resizeDirectory` also takes one away while there are more than five, one at a time, and only when all are up and vote.

**Test.** `PlacementPlannerTest.aDirectoryOfMoreThanFiveShrinks`, which fails without the fix.

**Cost.** None.
