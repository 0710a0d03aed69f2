# stop-beside-zone-and-long-pause: a restart beside a dead zone and a long pause leaves shards waiting for the zone

**Status.** Fixed.

**Found by** a test of the fix for the shorter pause.

**How it showed.** As [stop-beside-zone-and-pause](stop-beside-zone-and-pause.md), but the partner is silent for all the 12 s that the stop waits. Nothing is lost.

**Cause.** Nobody answers the farewell, so it has no sponsor, and the stop counts as a crash.

**Fix.** A member that gives up names the voter that it heard last, and writes that on its disk ([pledges.md](../pledges.md)). If the zone and the partner fell silent together, it may name the wrong one. The stop then counts as a crash. It can't name both: the planted bug `every-voter-sponsors` shows what that loses.

**Tests.** `ZoneOutageTest.soItCanIfThePauseOutlastsTheStop` fails without the fix.

**Cost.** A stop whose disk hangs can take 1.2 s longer.
