# suspended-leaver-not-taken-back: a move's source that was away past `grace` never votes again

**Status.** Open.

**Found by** an independent check of the fix of [leaver-not-taken-back](leaver-not-taken-back.md). `c0f53b60` has it too.

**How it shows.** A node that was being drained was paused past the grace period, and came back. Its shard had two voters for the rest of the copy, and stopped when one was killed. Nothing was lost.

**Cause.** A leader takes back an unplaced node only as it restarts. From reading, a change of leader while that node catches up has the same result.

**What is left to try.** The directory, which knows the sites, could name a source that has returned as a stand-in until the move ends.

**Test.** `LeavingVoterTest.oneThatWasDroppedForItsSilenceIsTakenBackToo` is expected to fail.
