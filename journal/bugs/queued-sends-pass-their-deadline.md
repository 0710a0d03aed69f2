# queued-sends-pass-their-deadline: a send with a deadline of 10 ms took 50

**Status.** Fixed in 0.3.0.

**Found by** an independent check of recorded calls, at `6d3f2db9`. The outside judge lets every call be 60 ms late, and had hidden it.

**Cause.** The sends that wait behind another at a full channel were looked at every 50 ms.

**Fix.** The next look is at the earliest deadline. A look goes through the whole backlog, so it is never sooner than 2 µs for each send that waits. A timer for each send would keep every one that has
ever waited until its deadline, since timers can't be cancelled.

**Test.** `ChannelsTest.aQueuedSendEndsAtItsDeadlineHoweverShort`.

**Cost.** None that was measured.
