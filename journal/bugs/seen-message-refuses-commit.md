# seen-message-refuses-commit: a transaction that hands `receiveAsync` to another future, and uses only `isPresent()` or `attempt()`, fails, and the message goes back

**Status.** Fixed.

**Found by** an independent check on real processes, with a control.

**Cause.** `Message` counted as seen only once its content was read. That was the latest of several guesses at whether a future's value had reached the body.

**Fix.** `receiveAsync` has gone, and the guesses with it: see [Receiving in a transaction](../receiving-in-a-transaction.md).

**Tests.** `TransactionReceivesTest.aMessageIsAcknowledgedWhateverTheBodyDoesWithIt`, and `JobsTest.aLeasedMessageStaysUnlessTheBodyAcknowledgesIt` for the opposite mistake. No test can make the old call.

**Cost.** Programs that called it must change.
