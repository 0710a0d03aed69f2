# leaver-not-taken-back: a move's source that restarts never votes again

**Status.** Open.

**Found by** an independent check.

**How it showed.** A shard on A, B and C was moving from C to D over a slow link. C was restarted gracefully, and the voters were then only A and B, with every node up. `status` said that C was catching up.
B was killed, and the shard had no leader until an operator acted. Nothing was lost.

**Cause.** `Reconfigurer.nextConfiguration` takes a restarted voter back as a learner only if it is placed. So the group has two voters for the rest of the copy.

**Fix.** None was tried. The leader could take such a node back while it has fewer voters than placed nodes. That is an ordinary change, and needs no new proof.
It must not keep a learner that is silent, suspended or has refused its copy, since a recovery would wait for it, nor [give a host a majority](two-moves-one-host.md).
`GoneForGoodTest.theLastMemberOfAShardGoesOnInANewEpoch` uses this bug to get a group of two, and would need another way.

**Tests.** `LeavingVoterTest.evenIfItHasRestartedSinceTheMoveBegan` is expected to fail. The test before it leaves out the restart, and passes.

**Cost.** None.
