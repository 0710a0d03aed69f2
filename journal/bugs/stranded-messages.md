# stranded-messages: a message that was taken for an abandoned receive was lost at an expiry or an exit

**Status.** Fixed.

**Found by** review, and by a tester on real processes.

**How it showed.** A program that expired while it kept such a message dropped it, though its client joined again. So did one whose JVM
exited, or that was closed on its loop or by Spring, while the channel's shard was away for three seconds. There was only a warning.

**Cause.** The program had the only copy, for as long as it liked. Its expired connection was never closed where an exception could be seen.
And `close` gave up as soon whether or not it had messages in hand.

**Fix.** A message that no receive wants within 10 ms goes back to the head of its channel, and so outlives the program, with all that it
points to. For the moment before that: a successor inherits what was in hand at an expiry, or if that can't be given out safely, the next
receive or `close` throws it; and a close with messages in hand goes on trying for 30 s. What is left is a program that dies in that moment,
or is cut off in it and dies before it is heard again. No protocol can help it. A program that stops just before a hand-over and one that
stops just after have sent the same frames, so a shard that kept every message until it was acknowledged, and returned the first's, would
deliver the second's twice. Promise 10 has always said that a message dies with a program that dies holding it, and `receive` that such a
one "has been taken by this program all the same".

**Tests.** `AbandonedReceivesTest`, with expiries and a JVM that exits in an outage;
`StoppedConsumersFuzzTest.soItDoesWhenConsumersAreKilled`; `PatientCloseTest`. They fail without it.

**Cost.** A message that no receive wants within 10 ms takes two writes more, and [a rival may get it](put-back-order.md). While the shard
is away, a close with a message in hand takes up to 30 s, where it took 3. A receive or `close` can throw for an earlier expiry. No format
changes.

On real processes, one run of the outside check's `expire_with_kept_messages` still missed two messages. Their receives were cancelled just as the program was cut
off, for longer than its lease, and it seems never to have had the takes' replies. That was [tester-back-3](tester-back-3.md).
