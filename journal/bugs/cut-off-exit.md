# cut-off-exit: a program that exits while it is cut off takes with it a message that it had not yet put back

**Status.** Open.

**Found by** the outside check, seed 3811. It is what is left of [stranded-messages](stranded-messages.md).

**How it showed.** A program cancelled three receives whose takes had succeeded, lost its network at once, and exited. Two messages had gone back, and
the third never came. After 30 s the client gave all three to the handler of uncaught exceptions, which only printed them.

**Cause.** For about 10 ms, and a write for each 64 KB that goes back, the program has the only copy.

**Fix.** None. While a receive can be given up after its take has left, no protocol closes that window and also delivers each message only once: see stranded-messages.
To refuse such a cancellation would close it, but a program could then not stop waiting in an outage. That was not tried, nor was sending all that goes back at once, which would narrow it. A program that calls `close`, or sets that handler, is
given the message.

**Tests.** `AbandonedReceivesTest.evenIfItIsAwayUntilTheJvmHasGone`, expected to fail.

**Cost.** None.
