# two-stops-beside-zone: stopping both other nodes of a shard beside a dead zone leaves it waiting for the zone

**Status.** Fixed.

**Found by** the design of R10.

**How it showed.** A node is stopped gracefully in the first 30 s of a zone's outage, and the shard's last node is stopped before it is back. When both are back, the shard waits for the zone. It is a regression, caused by R10, and was at first written into the manual as a limit.

**Cause.** Farewells are kept in memory, and no member has kept running.

**Fix.** Each member leaves a pledge on its disk, which names the other. A snapshot of one disk can't be used twice, since the other disk shows the vote (R11). [pledges.md](../pledges.md) has the argument.

**Tests.** `ZoneOutageTest.whileAZoneIsDownBothOtherNodesOfAShardCanBeStopped` fails without the fix. The simulator's scene `stop-beside-absence` makes both stops, and then offers one pledge again. The planted bugs are `no-pledge`, `pledge-of-any-sponsor`, `pledge-without-sponsor` and `pledge-after-a-vote`.

**Cost.** One small record on the disk at each stop, and one more field in a message of protocol 10.
