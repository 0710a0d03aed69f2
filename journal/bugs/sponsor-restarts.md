# sponsor-restarts: two graceful restarts beside a dead zone left the directory with no leader

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A zone of six nodes was killed. One node was stopped, and the other node of its zone was restarted before it was back. The directory of five then waited for the dead zone, though its third member had run throughout. It was a regression, caused by R10.

**Cause.** The second node was the first one's sponsor, and that was kept only in its memory.

**Fix.** A member's farewell to its sponsor names those that it sponsors itself, unless it has voted in a recovery since their farewells. [farewells.md](../farewells.md) has the argument. Naming several sponsors was not tried, since the planted bug `every-voter-sponsors` shows what that loses. A sponsor that crashes hands nothing on, which is part of [crash-beside-stopped-node](crash-beside-stopped-node.md).

**Tests.** `FarewellTest.aSponsorThatStopsHandsItsPartOn` and `ZoneOutageTest.whileAZoneIsDownTheStopsOfAnotherZonesNodesCanOverlap` fail without the fix. `FarewellTest.aSponsorThatHasVotedInARecoveryHandsNothingOn` and `overlappingStopsAndASnapshotLoseNothing` guard its safety.

**Cost.** A farewell has one more field. No release has sent that message.
