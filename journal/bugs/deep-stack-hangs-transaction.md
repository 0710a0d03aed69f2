# deep-stack-hangs-transaction: an error was swallowed, and the transaction never ended

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A transaction that began with its caller's stack nearly full was still waiting after 20 s.

**Cause.** The steps after the body ran as handlers of futures that nobody read. A `StackOverflowError` in one was kept there, and no request had been made whose deadline could end the call.

**Fix.** Every step of a transaction is chained by `Steps.after`, which ends the call with whatever the step throws. If the stack has no room even for that, the error is thrown to the caller. An error that comes after the commit does not change its outcome.

**Tests.** `TransactionFailuresTest.anErrorInTheStepsAfterTheBodyLeavesTheTransactionItsTrueOutcome`.

**Cost.** None.
