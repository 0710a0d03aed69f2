# channel-outgrows-capacity: a channel for 4 held 200 messages

**Status.** Open.

**Found by** an independent check.

**How it showed.** A consumer leased messages without acknowledging them, and every send was accepted. When its scope closed, 200 were waiting.

**Cause.** A send was admitted by the count of messages that had no lease, and those that came back had no bound. [That was chosen](../message-leases.md) so that a transaction could receive from a full channel and send to it.

**Fix.** None yet. In commit e18ca937 a leased message kept its room, and a commit was credited with the messages that it acknowledged in the same channel. That held the bound, but stopped channels in three ways: [dead-consumer-keeps-room](dead-consumer-keeps-room.md), [commit-waits-for-its-own-room](commit-waits-for-its-own-room.md) and [logged-unreadables-fill-channel](logged-unreadables-fill-channel.md). Those are worse than a long queue, so it was undone.

Any leased message may come back, and none may be dropped. So every rule that holds the bound must keep the room of a dead program's leases until they end. To count only timed leases would spare a dead program's plain receives, but not a program that leases a full channel's messages and sends to it before it acknowledges them. That works in the last release. Its send must either wait, and so fail, or be let in, and then the release of those leases passes the capacity. So no rule passes both the test below and `aLeaseThatNobodyEndsHoldsUpNoSend`.

A wider bound, such as twice the capacity, fails in the same way for a program that leases that many. The excess is at most the number of messages that were leased at the latest send.

The outside check meets it in most runs, as D64. One case was traced in its record: the channel for two held three, and one of them was a repeat that an interrupted receive had just given back.
A plain receive could keep its room for a second or so, which would hide that case. But every send to a full channel would then wait for an acknowledgement too, and a pause would still pass the bound, so it was not built.

**Tests.** `MessagesTest.messagesThatComeBackLeaveAChannelWithinItsCapacity` is expected to fail.

**Cost.** None.
