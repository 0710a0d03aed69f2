# tester-back-3: a message was lost in silence if an abandoned receive's take was never answered

**Status.** Fixed.

**Found by** a tester, in the fix of [stranded-messages](stranded-messages.md).

**How it showed.** A receive was cancelled when its take had left. Before the answer came, the program expired, or `close` had waited its three
seconds. `close` returned normally, and a confirmed message was gone.

**Cause.** Only a receive could be told of a take's doubt, and there was none. The only copy of the message was in the shard's recorded
reply, which the fence dropped.

**Fix.** Only the client knows whether a reply arrived, and only the shard what was in it. So the shard keeps the unresolved replies of the
programs that it has fenced (`LastReplies`), and the successor asks after each take and put-back that was not answered (`GET_FATE`). After the fence the
answer is final. What turns out to be out of the channel is then [inherited](tester-back-1.md) like any message in hand, before any new take
is made. This serves a receive that was still waiting at the expiry too. `close` waits 30 s for a take that no receive is waiting for.

The shard can't return such a message by itself: a program that had the reply and handed it over has sent the same frames as one that never
had it. So doubt is left if there is no successor (`neverRejoin`), if the shard is out of reach for all of the 30 s, or if it has had to forget.
Then the next receive or `close` throws `UnreturnedMessagesException`, whose `unansweredTakes` names the channels, unless a receive has failed
with that doubt already. That is also how a receive ends that is still waiting for its take three seconds into a close.

**Tests.** `InheritedMessagesTest.aSuccessorPutsBack...` and `aClientThatExpiresWhileItIsClosing...` fail without it. `UnansweredTakesTest`
goes through the ways in which a take can end, and `LastRepliesTest` the shard's part. On real processes its script lost the message at an expiry in both runs on the old
code, and at a close in one of them. In two runs on the new it lost none.

**Cost.** Protocol: one operation. Checkpoints: one section, which those of version 4 lack. Each member of a shard keeps up to 4 MiB, off the Java heap
and outside its limit, for the last 4,096 programs that wrote to it and have gone. While the shard is away, a close with such a take lasts up
to 30 s, where it took 3, and then throws. After an expiry a receive may throw a message that used to be lost, and one that goes back [can come
after a later one](put-back-order.md) if the channel has other consumers.
