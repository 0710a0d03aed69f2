# tester-calls-3: messages whose lists were being read were put back in reverse order

**Status.** Fixed.

**Found by** a tester.

**How it showed.** Eight workers shared a scope, which closed. The next consumer got 46, 45, 44, 43, 42, 47.

**Cause.** A message that came back from a receive went to the front of those that were kept, whatever its age. Nor did putting back, or the next receive, wait for one that was still being read.

**Fix.** Messages are numbered as they are taken, and kept in that order. One is taken back from a receive as soon as that is seen to have ended, before a later one is handed out. None goes back to the channel while a newer one is being read.

**Tests.** `ChannelsTest.messagesThatWereBeingRead...` and `aMessageThatIsStillBeingRead...` fail without it.

**Cost.** None.
