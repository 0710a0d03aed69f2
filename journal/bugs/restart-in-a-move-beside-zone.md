# restart-in-a-move-beside-zone: a new voter's restart leaves its shard waiting for a dead zone

**Status.** Open, and narrowed.

**Found by** an independent check.

**How it shows.** A zone dies while a shard is moving, and the move's destination is restarted gracefully just as it becomes the fourth voter. The shard has no leader until the zone returns. `c0f53b60` served in seven attempts of seven, so this is probably a regression from R10.

**Cause.** The leader logs the removal of the voter that is leaving, and can't commit it. A recovery needs a majority of both configurations, but counts a member as having stayed only if both name it.

**Attempts.** To keep a leaving voter from being the sponsor changed nothing. To count it as having stayed passed the test and the script, but [lost a write](dropped-voter-returns.md), and was undone.
One form is fixed: a learner now says farewell, since it may just have been promoted. So its node takes 12 s to stop if the group has no majority.

**Fix.** The leader keeps a sound leaving voter until the rest are a majority of the present configuration without it (`Reconfigurer.isStillNeeded`). That is just when R9 would suspend the silent member, so the wait ends with the grace period at the latest.
It only puts off an ordinary change, so it needs no new proof. Three things were not in the first idea:

- A move can be over before a silence is noticed. So a voter counts only if it has answered since the last change. One that has said farewell now counts towards no removal at all.
- Four voters with one dead need all the other three. So a leaving voter that is silent, or holds up a commit, for an election timeout is removed at once, before the leader would step down. So is one that is stopping.
- To wait for every voter would hold a directory of five beside one silent member, which is never suspended.

On four real nodes, the destination was cut off and restarted at its promotion, with a third zone just killed. In one run of each, a shard hung before the fix, and none after it.

**What is left.** The removal may already be on its way when the zone dies, or be that of a voter that is itself failing, or that [shares a host with its replacement](two-moves-one-host.md). If another voter then ends its identity before it has acknowledged that entry, the shard waits as before.
No delay can close that, since the leader can't foresee a death. A recovery would have to count the leaving voter, which is what lost a write.

**Tests.** `FarewellTest.aNewVoterCanRestartAtAnyMomentOfAMoveBesideADeadNode` and seven cases of `LeavingVoterTest` fail without the fix. They showed that a restart of any voter that stays was enough, in a group of five too.
`LeavingVoterTest.oneVoterCanDieAndAnotherStopWhileItsRemovalIsOnItsWay` is expected to fail. `ReplicationTest.aMemberThatDeletedItsCopyRemembersThatThereIsALaterOne` needs a removal beside a silent voter, so its leaving node now begins to stop first.

**Cost.** Beside a silent member, a move's old voter stays until that member answers or is suspended. It keeps its copy until the member is back or replaced (R8), and `drain` waits for as long.
If the old voter crashes while it is kept, writes wait for an election timeout. If the leader is lost at that moment too, the group needs the silent member or the old voter back.
