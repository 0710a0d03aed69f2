# piled-probes: the probes of a log that was stuck piled up in its leader's memory

**Status.** Fixed.

**Found by** review of the fix of [tester-nodes-1](tester-nodes-1.md).

**How it showed.** By reading. Each probe left a record and a waiting answer, and those count in the share of memory that the reads of all the node's shards need.

**Cause.** The coordinator probes for as long as the log is stuck, and the leader took every probe. Likewise it added an entry every 3 s to time [a slow node](tester-nodes-4.md), however
many were uncommitted.

**Fix.** A leader has at most 64 commands waiting for its log, and drops any more, which the coordinator repeats. An entry that times a node is admitted like any other.

**Tests.** `BudgetTest.probesOfALogThatIsStuckDoNotPileUp` and `HandOverTest.theEntriesThatTimeItDoNotPileUpInALogThatIsStuck`.

**Cost.** None.
