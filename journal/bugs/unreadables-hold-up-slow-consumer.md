# unreadables-hold-up-slow-consumer: unreadable messages that nobody took kept a consumer from the rest

**Status.** Fixed.

**Found by** reading the code, while fixing two bugs of the same kind.

**How it showed.** A worker that caught `UnreadableMessageException` without calling `taken()`, and ran less often than its deadline, got the same message each time. So did one with more such messages than it got through in a deadline.

**Cause.** A message was set aside only by staying leased, and went back to the front when that ended. The last release dropped it instead.

**Fix.** It now goes to the back, by the new request `REQUEUE`. That happens [when the same program reaches it again](requeue-reorders-only-consumer.md). To lease past such messages every time was rejected: that costs a round trip for each in every receive.

**Test.** `JobsTest.aWorkerThatRunsLessOftenThanItsDeadlineGetsPastItToo`, and `LeasesTest.aRequeuedMessageGoesToTheBackFromWhereverItWas`.

**Cost.** A new kind of request in protocol 10. Until an upgrade is finished, or if the program ends, the message still goes to the front. A newer program may get such messages after ones that were sent later. They take up the channel's capacity while they wait.
