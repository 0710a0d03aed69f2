# tester-back-1: a message that a successor had inherited was lost in silence when the JVM exited

**Status.** Fixed.

**Found by** a tester, in the fix of [tester-record-7](tester-record-7.md).

**How it showed.** A program expired with a message in hand, joined again, and left closing to the JVM's exit. The message never came,
though every node was in reach, and the program was not told.

**Cause.** The successor put a message back only once it had a handle on the channel, which it got only from a receive. And the exit hook
closed one connection, not the client, and dropped what that was left with.

**Fix.** A put-back only names its channel, and the shard says if that has been freed. So a successor puts back what it inherits as soon as it
has joined. There is one way to close, which the exit hook takes too: if the program has expired, or does so meanwhile, the client joins
again for the messages' sake, all within 30 s. What still can't go back is thrown by `close`. Where there is nobody to throw to, at an exit or
on the client's loop, the exception goes to the handler of uncaught exceptions, which by default prints it.

A message that points to objects can only be reported so. They were its program's to keep alive, and may have been collected: to put it
back would hand out a freed reference. Nor can the shard keep them meanwhile, since it can't tell a program that will be back from one that
is dead, whose garbage must go when its lease ends.

**Tests.** `InheritedMessagesTest.whatWasInHand...` and `orIfItPoints...` fail without it. `UnansweredTakesTest` has the order, and a channel
that is gone. On real processes its script lost both kinds of message on the old code, and neither on the new.

**Cost.** A close after an expiry can take 30 s, if there are messages to put back and the cluster is out of reach. An inherited message no
longer waits for its own client's next receive, so [a rival may get it](put-back-order.md). No format changes.
