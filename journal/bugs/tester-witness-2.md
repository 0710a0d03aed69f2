# tester-witness-2: a program that saw a forced recovery which snapshots then undid was never served and never expired

**Status.** Fixed.

**Found by** a tester, who tried to break the fix of [running-program-snapshot](running-program-snapshot.md).

**How it showed.** A program ran through a forced recovery. Then every node went back to a snapshot from before it. The cluster served new programs, but refused that one for ever, and logged nothing.

**Cause.** A leader dropped a frame of a later epoch in silence, since it may be one that the recovery left out, and so no judge. Reading the code showed two more faults. The roll call (F8) took that silence for
a group that was down, and went on. And the program's map, being the newer, was never replaced, so it did not look for a leader on the node that the recovery had dropped.

**Fix.** Once a majority has confirmed it, the leader logs a warning and answers `OLDER_EPOCH`. If no leader of the program's own epoch answers for that group for a whole lease, the program expires itself (`OlderEpochs`),
and a roll call waits meanwhile. No failover or restart leads there, nor a recovery that loses nothing, which leaves no majority behind. A search that has lasted a second also tries a leader that a redirect
of an older term names, if the map does not list it (`Routes.toUnlistedLeader`). [What is left](whole-cluster-snapshot.md).

**Tests.** `ProgramAsWitnessTest.oneThatSawAForcedRecoveryWhichWasUndoneExpiresAfterItsLease` and `aRollCallIsNotGivenUpWhileAGroupSaysThatItIsInAnOlderEpoch`.
[The runs on real processes](../../results/running-program-snapshot.md#with-a-forced-recovery).

**Cost.** Protocol: one more type of frame. The program is refused for its lease, 30 s by default, before it joins again. If an operator forces a group on while a majority of it still runs, a program that
has seen the new epoch, and then reaches only that majority for its lease, expires too. It then joins whichever side it reaches, as a new program would.
