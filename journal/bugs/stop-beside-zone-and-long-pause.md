# stop-beside-zone-and-long-pause: a restart beside a dead zone and a long pause leaves shards waiting for the zone

**Status.** Open.

**Found by** a test of the fix for the shorter pause.

**How it showed.** As [stop-beside-zone-and-pause](stop-beside-zone-and-pause.md), but the partner is silent for all the 12 s that the stop waits. Nothing is lost.

**Cause.** Nobody answers the farewell, so it has no sponsor, and the stop counts as a crash.

**Fix.** None yet. No wait is long enough for every pause. A member that gives up could safely name one sponsor unanswered, but it can't tell the paused partner from the dead one. That was not built.

**Tests.** `ZoneOutageTest.soItCanIfThePauseOutlastsTheStop` is expected to fail.

**Cost.** None.
