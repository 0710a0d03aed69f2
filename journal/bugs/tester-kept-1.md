# tester-kept-1: a message that was kept for an idle or departed consumer stopped a small channel, and came late to the next

**Status.** Fixed.

**Found by** a tester, in a fix of [stranded-messages](stranded-messages.md).

**How it showed.** After one cancelled receive, a channel of capacity 1 was full for senders and empty for all other receivers. And if a
consumer was killed, or closed in an outage, its replacement got later messages first.

**Cause.** The shard kept the message at the head of the channel for that program alone, until it let go or expired.

**Fix.** It goes back for anybody. The two operations that kept and released it are gone, and were never released.

**Tests.** `AbandonedReceivesTest.aConsumerThatFallsIdle...`.

**Cost.** A rival may take a message that used to wait for its own program's next receive: see [put-back-order](put-back-order.md).
