# suspended-leaver-not-taken-back: a move's source that was away past `grace` never votes again

**Status.** Fixed.

**Found by** an independent check of the fix of [leaver-not-taken-back](leaver-not-taken-back.md). `c0f53b60` has it too.

**How it shows.** A node that was being drained was paused past the grace period, and came back. Its shard had two voters for the rest of the copy, and stopped when one was killed. Nothing was lost.

**Cause.** A leader takes back an unplaced node only as it restarts. From reading, a change of leader while that node catches up has the same result.

**Fix.** A leader that drops a silent voter remembers the voters that it had. While they would be those again, it asks that node on each tick, and takes it back as a learner if it answers with a copy.
The first draft kept that memory when it dropped a voter that was answering, as one is whose disk fails. By reading, it would have been taken back and dropped for ever. So such a drop clears it.

**Tests.** `LeavingVoterTest.oneThatWasDroppedForItsSilenceIsTakenBackToo` fails without the fix. It expected the voters in their first order, which no promotion gives, and now compares sets.
Two tests needed a leaver that stays out. `KeepingCopiesTest` now suspends it, and `DrainedTooSoonTest` holds an election first. Their assertions are unchanged.

**Cost.** One small frame a tick for such a group. A later leader does not know of the node, so after a change of leader too the shard has two voters until the copy ends, as in any repair.
