# tester-record-7: a program that expired, joined again and later exited still lost the messages that it had kept

**Status.** Fixed.

**Found by** a tester, in the first fix of [stranded-messages](stranded-messages.md).

**How it showed.** Eight messages never came, though every node was in reach at the exit.

**Cause.** The successor had the only copies, and could not put them back without a handle on their channel.

**Fix.** They go back to their channel 10 ms after they are given up. Only one that
was in hand at the expiry is still inherited: see [tester-back-1](tester-back-1.md).

**Tests.** `AbandonedReceivesTest.itOutlivesItsProgram...` fails without it.

**Cost.** That of stranded-messages.
