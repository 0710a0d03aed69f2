# crash-after-zone-and-coordinator: each new coordinator began a dead zone's grace period afresh

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A zone died, the coordinator was restarted 20 s later, and another node crashed at 40 s. Its shards waited for the dead zone.

**Cause.** Absences were timed from the start of the coordinator's term, so the zone's members had not been suspended (R9). Repairs were put off in the same way.

**Fix.** With each heartbeat the coordinator tells the directory's nodes who is absent, and for how long. They tell its successor, which counts on from the latest account. That counts only for a node that has then had a second to find the new coordinator, and has not. At most one grace period of the time between two coordinators counts.

To have leaders report their followers' silence was not tried, since a leader restarts too. To log absences in the map would lose the time for which the directory has no majority, which beside a dead zone is the whole of a restart.

**Tests.** `ZoneOutageTest.theGracePeriodOfAZoneOutlastsItsCoordinators` fails without the fix.

**Cost.** One message in protocol 10, to at most five nodes. If all of the directory's nodes restart at once, the count begins afresh.
