# pause-beside-a-stop: a graceful stop beside a short pause left shards with no leader

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** One node of five got SIGTERM while another was paused for 5 s. The shards that the two shared had no leader until the stopped node returned. After SIGKILL they served within 2 s.

**Cause.** R9 dropped a member after one second of silence if a partner was stopping. The two voters that were left included the one that was about to exit, so nobody could take the paused member back.

**Fix.** A stop drops nobody. Its members say farewell, which lets the node rejoin beside a dead zone (R10). [farewells.md](../farewells.md) has the argument, the other options and the wrong turns.

**Tests.** `ZoneOutageTest.aMemberThatWasOnlyPausedStandsInForOneThatIsStopped` fails without the fix, and `whileAZoneIsCutOffEachOtherNodeCanRestart` holds the promise that the old rule served. `FarewellTest` tries to make the new rule lose a write. The simulator has the scene `stop-beside-absence`, and the planted bugs `suspended-for-a-stop`, `no-farewell` and `every-voter-sponsors`.

**Cost.** Three messages in protocol 10; the old rule stays until an upgrade is finished. In the first 30 s of a zone's outage, a shard's other members must restart one at a time. The stop of a whole cluster takes 1.2 s longer.
