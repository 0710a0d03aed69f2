# channel-outgrows-capacity: a channel for 4 held 200 messages

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A consumer leased messages without acknowledging them, and every send was accepted. When its scope closed, 200 were waiting.

**Cause.** A send was admitted by the count of messages that had no lease, and those that came back had no bound. [That was chosen](../message-leases.md) so that a transaction could receive from a full channel and send to it.

**Fix.** From version 10 of the protocol a leased message keeps its room. A commit is credited with the messages that it acknowledges in the same channel. That is sound at a participant too, since its sends and acknowledgements are decided together, and the tail is locked meanwhile. The count is derived from the leases, so no checkpoint changes.

**Tests.** `MessagesTest.aLeasedMessageKeepsItsRoomUnlessTheSameCommitAcknowledgesIt`. `aPreparedSendDoesNotOvertakeOneThatWaitsForRoom` made its room by leasing, and now acknowledges too. `CloseOnAFullShardTest` put its eight messages in a channel for one, and now opens one for eight.

**Cost.** A program that leases from a full channel, and sends to it before it acknowledges, must do both in one transaction. Two full channels whose consumers each send to the other now wait for each other, as any bounded queues do.
