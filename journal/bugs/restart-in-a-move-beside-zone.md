# restart-in-a-move-beside-zone: a new voter's restart left its shard waiting for a dead zone

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A zone died while a shard was moving, and the move's destination was restarted gracefully just as it became the fourth voter. The shard had no leader until the zone returned.

**Cause.** The leader logged the removal of the voter that was leaving, and could not commit it. A recovery needs a majority of both configurations, but counted a member as having stayed only if both named it.

**Fix.** A member has stayed if the committed configuration names it, and the latest names no other identity on its node. It has then run since before any entry that the best log could lack.

The first attempt kept a leaving voter from being the sponsor. That changed nothing, since the recovery still lacked its majority. A learner now says farewell too, since it may just have been promoted. That was first left out, as the test passed without it, until an independent check met the case on real processes.

**Test.** `FarewellTest.aNewVoterCanRestartAtAnyMomentOfAMoveBesideADeadNode`, and the test of a learner before it.

**Cost.** A node with a learner in a group that has no majority takes 12 s to stop, as one with a voter there does.
