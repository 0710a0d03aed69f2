# tester-ops-4: after a recovery with a loss, new transactions were confirmed and their objects did not exist

**Status.** Fixed.

**Found by** a tester.

**How it showed.** An operator accepted the loss of a shard's latest writes. For minutes afterwards a slow program's transactions were
confirmed, and reading what they had made gave `FreedException`.

**Cause.** The program's stock of blanks had been reserved in the lost entries. The home committed the new object, and its delivery found no
blank, which it takes for a repeat.

**Fix.** A blank's reference says in which epoch it was made. The log tells each shard the others' epochs (`Peers`), and a home refuses to
post to a blank of an older one. A program drops such a stock once its map shows the recovery.

**Tests.** `CommitRacesTest.x2NothingIsPostedToABlankThatAForcedRecoveryMayHaveLost`, and
`RootReportTest.aPoolFromBeforeAForcedRecoveryIsNotUsed`.

**Cost.** The `PEERS` record and a checkpoint's head have each shard's epoch, under disk version 4.
