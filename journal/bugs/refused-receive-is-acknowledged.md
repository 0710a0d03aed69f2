# refused-receive-is-acknowledged: a commit acknowledged a message whose typed receive had thrown

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Under an overload, a typed `tx.receive` of a record with a list threw `OverloadedException`. The body caught that and returned, and the commit acknowledged a message that nobody had seen. Runs lost 29 to 128 of 2,000 jobs.

**Cause.** The typed call took the message with the raw one, and then read its lists. The commit acknowledged whatever the raw call had given. And the read of the lists counted as new work, so it was shed.

**Fix.** The typed step now runs inside the raw call, and the message counts as given only when that has returned. If a call fails in it, the message is spare again, and the attempt's next receive gets it. If it cannot be read, it is acknowledged only if the body calls `taken()`, as in [unreadable-message-is-dropped](unreadable-message-is-dropped.md). The read of a message's lists is no longer new work, for any of the three ways to receive.

The same mistake was in `receiveAsync`. A stage that was chained to it counted as taking the message, even if that stage had been cancelled or timed out, and so never ran. Such a body now fails like any other that leaves a receive open.

**Tests.** `UnseenMessagesTest.aTransactionDoesNotAcknowledgeAMessageWhoseStageHadTimedOut`, `JobsTest.aBodyThatOnlyCatchesTheExceptionGoesOnAndLeavesTheMessage` and `JobsTest.aReceiveThatIsRefusedHalfWayIsNeitherAcknowledgedNorOvertaken`.

**Cost.** A body that caught `UnreadableMessageException` in order to drop the message must now call `taken()`.
