# mute-leader: with one member down and one slow disk, a group never kept a leader

**Status.** Fixed.

**Found by** review, and the test that was written for it.

**How it showed.** The leader crashed, and one survivor's syncs took 0.7 s or more, which is well short of hung. No write was confirmed in 90 s.

**Cause.** There were two. A new leader sends nothing until its term is synced (R4), but after 600 ms it stepped down because nobody had answered. Its
log was then the longest, so only it could win, and it did the same in every term. And a candidate waited at most 3.2 s for a vote, which waits for the voter's disk.

**Fix.** `Leader.checkQuorum` does not count the time for which the leader had to keep silent, unless its disk is failing or hung. The wait for
an election doubles six times, not four, and starts afresh once a member has led. Only timing has changed.

**Tests.** `SlowElectionTest`, with syncs of 0.7 to 4.9 s on either survivor or both.

**Cost.** After six elections in a row have failed, the next may wait 13 s, not 3.
