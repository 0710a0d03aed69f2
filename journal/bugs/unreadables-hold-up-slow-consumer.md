# unreadables-hold-up-slow-consumer: unreadable messages that nobody took kept a consumer from the rest

**Status.** Fixed.

**Found by** reading the code, while fixing two bugs of the same kind.

**How it showed.** A worker that caught `UnreadableMessageException` without calling `taken()`, and ran less often than its deadline, got the same message each time. So did one with more such messages than it got through in a deadline.

**Cause.** A message was set aside only by staying leased, and went back to the front when that ended. The last release dropped it instead.

**Fix.** At first it was moved to the back, by a new request. That [broke guarantee 10](unreadable-message-loses-its-place.md), and is undone. A plain receive now keeps it leased for longer and longer, until its program has got to the end of the channel. A transaction's worker that runs less often than its deadline has to take the message, as the last release's documents say. That file shows why. To lease past such messages every time was rejected: that costs a round trip for each in every receive.

**Test.** `UnseenMessagesTest.aConsumerThatReceivesOnceAnHourGetsPastIt`.

**Cost.** A newer program waits for such a message until the older one has given it back, or closes.
