# blocked-callbacks-hold-up-channel-calls: blocked callbacks held up blocking calls on channels

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** With two loops, 10,000 callbacks blocked for 15 s. Blocking receives, and transactions that sent or received, took as long, with a deadline of 5 s.

**Cause.** Since [many-blocked-callbacks](many-blocked-callbacks.md), a blocked caller runs the steps of its call that lack a thread. It looked only on its own loop, and work on channels is done on the first. And the step that reads a plain receive's message is made on the loop, so it lacked its caller's mark. That held up `scope.receive` even with one loop.

**Fix.** It looks on every loop, and that step inherits the mark.

**Tests.** `BlockedLoopTest.norOneWhoseStepIsOnAnotherLoop`, and `UnseenMessagesTest.theReadingOfAMessageIsAStepThatItsBlockedCallerCanFind`.

**Cost.** A caller that has waited long looks at a queue for each loop.
