# restart-beside-cut-link: a restart beside a cut link leaves every group without a leader

**Status.** Open.

**Found by** an independent check.

**How it showed.** The link between nodes 1 and 2 of three had been down for 40 s, and every shard served. Node 3 restarted at once on its own disk, and reached both others. No group had a leader for the 65 s that were watched. They served once the link was mended.

**Cause.** Node 3's new identity can't vote, and the two old voters can't reach each other, since replication is never relayed (`NodeContext.linkTo`). From reading, only node 3 has all three reports, and `RecoveryDecision.canElect` takes two live identities for a possible election, so no recovery begins.

**Fix.** None yet. Let replication take the detour that `status` already knows of, at least while a group has no leader or is short of voters.

**Tests.** `RestartBesideAFaultTest.andThoughItIsNot`, which is expected to fail. The one before it mends the link, and passes.

**Cost.** None.
