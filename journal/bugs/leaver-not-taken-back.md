# leaver-not-taken-back: a move's source that restarted never voted again

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A shard on A, B and C was moving from C to D over a slow link. C was restarted gracefully, and the voters were then only A and B, with every node up. `status` said that C was catching up.
B was killed, and the shard had no leader until an operator acted. Nothing was lost.

**Cause.** `Reconfigurer.nextConfiguration` took a restarted voter back as a learner only if it was placed. So the group had two voters for the rest of the copy.

**Fix.** The leader takes it back while its replacement does not vote. That is an ordinary change, and needs no new proof. It is dropped again if it falls silent, since a recovery would wait for it.

The first idea was to take it back whenever there are fewer voters than placed nodes. With two moves at once that could [give a host a majority](two-moves-one-host.md). So it returns only to the very voters that it left.
Only the leader remembers those. If another is elected while the node catches up, the node is dropped as before.

**Tests.** `LeavingVoterTest.evenIfItHasRestartedSinceTheMoveBegan`, which failed without the fix, and the one after it.
`ReplicationTest.aConfigurationThatMayNotBeCommittedExcusesNobodyFromARecovery` used this bug to have a node dropped, and now shrinks the placement for that step. So did `KeepingCopiesTest.aRemovedMemberKeepsItsCopyUntilItsSuccessorHasOne`, which now pauses it, and `DrainedTooSoonTest`, which kills it again as it catches up.

**Cost.** A node that is leaving catches up once more.
