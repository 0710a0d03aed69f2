# stop-beside-zone-and-pause: a restart beside a dead zone and a short pause left shards waiting for the zone

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A zone had been dead for under 30 s. A node was restarted gracefully while its one live partner was paused for 3.5 s. Their shards then waited for the zone.

**Cause.** The stop gave up on its farewell after 1.2 s, and a sponsor is named only once it has answered.

**Fix.** The stop waits until 12 s after it began. So that a whole cluster still stops quickly, it waits for no member that has itself said farewell. Only the waiting changes, so the argument of [farewells.md](../farewells.md) stands. A longer pause is [still open](stop-beside-zone-and-long-pause.md).

**Tests.** `ZoneOutageTest.whileAZoneIsDownANodeCanRestartBesideAPausedPartner` fails without the fix. `noStopWaitsForANodeThatHasSaidFarewell` covers the stop of a whole cluster.

**Cost.** A node whose partners have crashed or are cut off takes 12 s to stop.
