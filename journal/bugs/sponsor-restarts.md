# sponsor-restarts: two graceful restarts beside a dead zone left the directory with no leader

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A zone of six nodes was killed. One node was stopped, and the other node of its zone was restarted before it was back. The directory of five then waited for the dead zone, though its third member had run throughout. It was a regression, caused by R10.

**Cause.** The second node was the first one's sponsor, and that was kept only in its memory.

**Fix.** The first node's [pledge](../pledges.md) counts beside its sponsor's successor, for which the third member vouches. The first fix had a sponsor that stopped hand its part on to its own sponsor. That was taken out again: see [two-sponsors](two-sponsors.md). Naming several sponsors was not tried, since the planted bug `every-voter-sponsors` shows what that loses. A sponsor that crashes is part of [crash-beside-stopped-node](crash-beside-stopped-node.md).

**Tests.** `FarewellTest.aSponsorCanRestartBeforeItsMemberIsBack` and `ZoneOutageTest.whileAZoneIsDownTheStopsOfAnotherZonesNodesCanOverlap` fail without the fix. `FarewellTest.overlappingStopsAndASnapshotLoseNothing` guards its safety.

**Cost.** That of pledges.
