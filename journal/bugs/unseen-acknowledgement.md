# unseen-acknowledgement: a transaction acknowledged a message that nobody had seen

**Status.** Fixed. It came with `tx.receive`, and was never released.

**Found by** an independent check on real processes, with no fault.

**How it showed.** In two ways. A caller cancelled the future of a transaction that was waiting for a message. The attempt went on waiting, took a message that was sent a second later, and committed.
And a body began receives on two channels, handled those that were done, and returned: 55 of 400 messages came between its last look and its end, and were acknowledged.

**Cause.** Only the receive's own future was asked whether its caller had given up, and any receive that had completed counted as taken.

**Fix.** The end of the transaction's future, or the close of its scope, ends its waits. The first also releases its leases, so a commit that follows fails. A body must take the result of each `receiveAsync` or cancel it,
and is a `BadArgumentException` otherwise, whether or not a message has come. To acknowledge only messages whose fields were read was rejected: a body that merely counts its messages would then count one twice.

That left `x.applyToEither(y, ...)`, which chains a stage to both futures and drops one value. A body that then cancelled both lost 63 of 400 messages with no error, since a cancel that comes too late does nothing.
Now such a cancel voids whatever had been chained, so the body must `join`. A body that did not cancel could still drop a message, so a receive, and every stage that follows from one,
now refuses the nine `Either` methods (`UnracedFuture`). A body can still hand a receive to a future of its own, as `timer.applyToEither(receive, ...)` does. That is its own code discarding a value that it was given, as ignoring the result of `join` is.

The same check found that a second wait could outlast the first message's lease, so that the transaction never committed, and that a wait which was interrupted, or followed a conflict, counted against the deadline.
The clock now stands still only until the first message, however the wait ends, and a later wait ends when half of the time left has gone.

It also found that a body whose lease had ended could see both its message and what a rival had done for it, and that an exception which it then threw reached its caller. Such an exception now counts only if `EXPECT_LEASE` finds the lease still held.

**Tests.** `MessagesTest.aBodyThatThrows...`. The cases of `ReceivesTest` from `oneThatReturnsWhileAReceiveIsOpen...` on.

**Cost.** None for a transaction that does not receive.
