# new-leader-counts-unheard-voters: a new leader made a change that it could not commit

**Status.** Fixed in 0.3.0.

**Found by** `ZoneOutageTest`, when a change of schedule drew its seeds anew.

**How it showed.** A zone was cut off. The directory's leader stopped gracefully, and was back within 0.2 s. The directory then waited for the zone. Nothing was lost.

**Cause.** For its first two election timeouts a leader takes every voter to be answering. So it dropped the restarted voter, which left two of four. The recovery could then no longer count that node's farewell.

**Fix.** For that change, only voters count that have answered since the election. A leader that heard the zone just before it was cut off can still make the change, for two election timeouts.

**Test.** `ZoneOutageTest.whileAZoneIsCutOffEachOtherNodeCanRestart`, with seed 2.

**Cost.** None.
