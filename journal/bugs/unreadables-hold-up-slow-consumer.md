# unreadables-hold-up-slow-consumer: unreadable messages that nobody takes can keep a consumer from the rest

**Status.** Open.

**Found by** reading the code, while fixing two bugs of the same kind.

**How it showed.** A worker that catches `UnreadableMessageException` without calling `taken()`, and runs less often than its deadline, gets the same message each time. So does one with more such messages than it gets through in a deadline. For `scope.receive` the time is ten minutes. They also count against the 16,384 messages that a program may lease on a shard.

**Cause.** A message is set aside only by staying leased, and goes back to the front when that ends. The last release dropped it instead.

**Fix.** None yet. [caught-unreadable-stops-queue](caught-unreadable-stops-queue.md) and [logged-unreadables-starve-queue](logged-unreadables-starve-queue.md) cover the usual cases. A transaction's lease cannot be extended. A full fix needs a lease that begins after a given message.

**Tests.** `JobsTest.aWorkerThatRunsLessOftenThanItsDeadlineGetsPastItToo` is expected to fail.

**Cost.** None.
