# restart-in-a-move-beside-zone: a new voter's restart leaves its shard waiting for a dead zone

**Status.** Open.

**Found by** an independent check.

**How it shows.** A zone dies while a shard is moving, and the move's destination is restarted gracefully just as it becomes the fourth voter. The shard has no leader until the zone returns. `c0f53b60` served in seven attempts of seven, so this is probably a regression from R10.

**Cause.** The leader logs the removal of the voter that is leaving, and can't commit it. A recovery needs a majority of both configurations, but counts a member as having stayed only if both name it.

**Attempts.** To keep a leaving voter from being the sponsor changed nothing. To count it as having stayed passed the test and the script, but [lost a write](dropped-voter-returns.md), and was undone.
One form is fixed: a learner now says farewell, since it may just have been promoted. So its node takes 12 s to stop if the group has no majority.

**What is left to try.** The leader could put off the removal while another voter is silent or has said farewell. That needs no new proof.

**Test.** `FarewellTest.aNewVoterCanRestartAtAnyMomentOfAMoveBesideADeadNode` is expected to fail. The test of a learner before it passes.
