# lost-zone-keeps-directory-voter: the directory kept a dead voter for good

**Status.** Fixed.

**Found by** the simulator, in two seeds of about 2,500: "the cluster does not repair itself".

**How it showed.** The only node of a zone or a rack was gone for good. Its shards were repaired, but the directory's five voters still included it, and the other voters' nodes never became ready.

**Cause.** Any replacement would have given one zone three voters of five. That is refused, so that the directory does not come to depend on one zone while another is only down. By reading, a drain of the dead node was refused in the same way.

**Fix.** The directory waits only for a zone of several nodes, and not for a node that is being drained. It spreads out again if the zone comes back.

**Test.** `ZonePlacementTest.butAZonesOnlyNodeIsReplaced` and `aDeadVoterThatIsDrainedIsReplacedThoughItsZoneIsDown`. [One case was left](long-dead-node-counts-for-its-zone.md), and fixed later.

**Cost.** Beside two large zones, a third of one node that is down for longer than `grace` leaves the directory with a majority in one zone until it is back.
