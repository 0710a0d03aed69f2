# third-zone-drops-voter: a move that spreads a shard leaves it two voters for the whole copy

**Status.** Open.

**Found by** an independent check of the fix of [two-moves-one-zone](two-moves-one-zone.md). No release has it.

**How it shows.** Three nodes were in zones a, a and b, and a fourth joined in c. Each shard dropped a voter at once. The node in b was then killed, and the shard that was being copied had no leader until it came back. Nothing was lost.

**Cause.** `Suspensions.crowdingADomain` sees three voters, of which the leaving one shares a zone with another. That is just what it sees after two overlapping moves.

**What is left to try.** A leader that knows the sites judges each change and not its result, so it leaves old sharing alone. [That attempt](two-moves-one-host.md) passed this test, but is unfinished. The rule was kept meanwhile, since without it one zone can confirm writes alone, which is worse.

**Test.** `HostsTest.aShardKeepsThreeVotersWhileItSpreadsToAThirdZone` is expected to fail.
