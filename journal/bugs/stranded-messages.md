# stranded-messages: a message that was taken for an abandoned receive was lost at an expiry or an exit

**Status.** Fixed.

**Found by** review.

**How it showed.** A program that expired while it kept such a message dropped it, though its client joined again. So did one whose JVM
exited, or that was closed on its loop or by Spring, while the channel's shard was away for three seconds. There was only a warning.

**Cause.** The messages belonged to the expired program's connection, which nobody closed where an exception could be seen. And `close` gave
up as soon whether or not it had any in hand.

**Fix.** The successor inherits them, for its next receive from that channel. One that points to objects, or whose way back was not
answered, can't be given out safely, and is thrown by `close`. With messages in hand, any close goes on trying for 30 s. What is left is a
program that dies holding one: it is killed, or calls `System.exit` on the client's loop, or exits with its shard away for longer or with an
inherited message that it never asked for. Promise 10 has always said that the message dies with it, and `receive` that it "has been taken
by this program all the same". To have the shard keep each message until it is acknowledged would not help. A program that stops just before
the hand-over and one that stops just after have sent the same frames, so a shard that returns the first's message delivers the second's
twice. Only the program knows, and it can say so only by reaching the cluster, as it must to put one back. And to keep a message past an
expiry, in case a successor asks, would keep every dead program's garbage, against promise 4.

**Tests.** `AbandonedReceivesTest`, with two expiries and a JVM that exits in an outage, and `ChannelsTest.aCloseWithAMessageInHand...`.
They fail without it.

**Cost.** While the channel's shard is away, a close or an exit with such a message in hand takes up to 30 s, where it took 3. `close` can
throw for an expiry long before. No format changes.
