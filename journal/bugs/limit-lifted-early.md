# limit-lifted-early: a node that returned with less memory could load more than fitted

**Status.** Fixed.

**Found by** `ElasticityTest.withNowhereToShedThemItLeavesMembersOnItsDisk`, when the suite's parts first ran [side by side](../quick-tests.md) on a crowded machine.

**How it showed.** A node came back with 4 MiB for three shards of 2.5 MiB. It loaded all three within four seconds, where it should have
left two on its disk for 30 s, in case another node had room. Nothing was lost.

**Cause.** `RestoreLimit` stood down once every member was loaded and caught up. But a member counts as caught up with as much as 2 MiB of
entries still to apply. Starved of the processor, each had applied less than half, so together they still fitted. This was read from the nodes' logs,
which show the members promoted within a second and none ever unloaded, and then reproduced in virtual time.

**Fix.** It stands down only when each member has also applied all that was committed when it first caught up.

**Tests.** `RestoreLimitTest.aMemberThatOutgrowsTheLimitWithItsLastEntryIsUnloaded`, which fails without the fix. `ElasticityTest` is unchanged.

**Cost.** Not measured. The limit is reviewed for a few more turns, and only after a restart with less memory.
