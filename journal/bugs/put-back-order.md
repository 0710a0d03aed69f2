# put-back-order: a message that is put back can reach a rival consumer, and after a later one

**Status.** Fixed, by [keeping a message in its channel until it is acknowledged](../message-leases.md). The proof below still holds, so the promise has changed: first deliveries are in order, consumers are rivals, and a message that comes back goes first and is marked as a repeat.
The tests are `AbandonedReceivesTest.aRivalGetsItOnce...` and `aRivalIsNotStalledByIt...`, and `MessagesTest.aSlowConsumerStallsNoRival...`. `StoppedConsumersFuzzTest` still asks for the exact order with one consumer at a time.

The rest of this page is of the earlier design, in which a take unlinked the message.

**Found by** review, and by a tester on real processes. It is the price of the fixes of [client-4](client-4.md) and
[stranded-messages](stranded-messages.md), before which that message was lost.

**How it showed.** Two programs receive from one channel. One gives up a receive whose take has left, and gets message 1 for nobody. The
other receives 2. The first puts 1 back, and the other then receives that. Promise 10 says that they arrive in order, and `receive` used to
say that 1 is kept for its own program. A channel with one consumer at a time is not affected.

**Cause.** Between a take and its hand-over or return, the shard gives later messages to others. Once it has, the first message can only be
lost, or late.

**Fix.** None is possible that does not lose messages or stop other consumers. There are two halves.

*The order.* Take any protocol, and a channel with messages 1 and 2. Pause program P just before it hands 1 to a receive, for as long as you like. Its rival R now receives. When P resumes, it either hands 1 over (run A), or finds
that the receive has been given up, and receives no more (run B). Until then the cluster can't tell A from B. It can give R one of three things:

1. Message 1. Then that arrives twice in A. P can't ask first: this is its last step before the hand-over, whatever it has asked before.
2. Message 2. Then in B message 1 never reaches a receive, or reaches one after 2 has.
3. Nothing, until P speaks or expires. Then one paused or killed consumer stops all the others for a lease, ten minutes by default, or for ever. A hold that lapses sooner only puts off the choice between 1 and 2.
   So does one that lasts until the expiry, since P may only be paused. And consumers could only take turns, one message at a time.

The argument needs B. To refuse to give up a receive was tried, and [lost messages with no fault](cut-off-exit.md). Of the choices in 2, late is better than lost. To hand message 1 to P's `close` instead, whenever a later one has gone, would leave
P with the only copy for as long as it runs, which was [stranded-messages](stranded-messages.md).

*Keeping it for its own program.* P has given up a receive, and falls silent. If the message is P's alone, then it dies with P, or the shard holds it for P and has the same choice between 2 and 3. That was tried, by having other programs' takes
pass over it: P's replacement got later messages first, and a small channel stopped ([tester-kept-1](tester-kept-1.md)). If it is anybody's, R may take it. So `AbandonedReceivesTest.itIsKeptForItsOwnProgram...` and `aConsumerThatFallsIdle...` ask
for opposite answers to the same receive, and only one can pass.

What could be narrowed has been: messages that go back together [do so in one request](cut-off-exit.md), so a rival no longer takes the newer of them while the older are on their way, unless they come to over 1 MiB or the shard is full.

**Tests.** Two cases of `AbandonedReceivesTest` are expected to fail.

**Cost.** None.
