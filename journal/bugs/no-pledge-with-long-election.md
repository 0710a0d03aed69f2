# no-pledge-with-long-election: a stop ended before its pledges were due

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** With `election=600ms`, a dead zone and two graceful stops, every group waited for the zone.

**Cause.** A stop gave up on answers after 40 election timeouts, but its process ends after 22 s.

**Fix.** A stop counts its waits in election timeouts of at most the default's length.

**Tests.** `ZoneOutageTest.aLongElectionTimeoutLeavesAStopTimeForItsPledges` fails without the fix.

**Cost.** A longer election timeout no longer has a stop wait more than 12 s for a paused partner.
