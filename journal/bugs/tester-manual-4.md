# tester-manual-4: the manual's way to give up a past wiped every other shard on the same nodes

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** To give up one shard's past, the manual said to start its nodes on empty directories, and to recover whatever then waited. With six
nodes those had every copy of the roots' shard, so every named root was lost.

**Cause.** The steps were older than the rule that keeps a left-out copy, with which no node need be emptied.

**Fix.** The manual now says to stop those nodes, force that shard alone, start them on their own directories, and give the copies up.

**Tests.** `LeftOutCopiesTest.oneCommandGoesBackToThemAndTheForcedPastIsKeptInTurn` has those steps. `TwoPastsByTheManualTest` reads the steps from the manual and
takes them, and fails on the old text. The tester's script was run again with the new steps.

**Cost.** None.
