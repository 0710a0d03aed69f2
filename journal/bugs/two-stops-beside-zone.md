# two-stops-beside-zone: stopping both other nodes of a shard beside a dead zone leaves it waiting for the zone

**Status.** Open.

**Found by** the design of R10.

**How it showed.** A node is stopped gracefully in the first 30 s of a zone's outage, and the shard's last node is stopped before it is back. When both are back, the shard waits for the zone. It is a regression, caused by R10, and was at first written into the manual as a limit.

**Cause.** Farewells are kept in memory, and no member has kept running.

**Fix.** None yet. The last member could write on its disk, as it stops, that it has gone on with nobody. A snapshot of that disk could be used twice, so this needs an argument of its own and a change of format. It was not built.

R10 stays, since the old bugs were worse. [pause-beside-a-stop](pause-beside-a-stop.md) took only one stop beside a short pause, and [skewed-stop-needs-salvage](skewed-stop-needs-salvage.md) ended in a salvage. This one takes a zone's outage and two more nodes down at once, loses nothing, and ends when the zone is back or with `recover --gone`.

**Tests.** `ZoneOutageTest.whileAZoneIsDownBothOtherNodesOfAShardCanBeStopped` is expected to fail.

**Cost.** None.
