# listener-gets-a-wrapper: metrics counted every failed read in a transaction as an error

**Status.** Fixed. It was never released.

**Found by** reading the code, in an independent check of the client's tuning.

**How it showed.** A `CallListener` was given a `CompletionException` for a read that had failed in a transaction. So the Spring starter's timer had the outcome `error` where it should have had `refused`, `overloaded` or `expired`.

**Cause.** The body sees such a failure wrapped, as any dependent future has it. When a read became its own future, the listener came to watch that same future.

**Fix.** The wrapper is taken off before the listener is told.

**Tests.** `CallListenerTest.aReadThatFailsInATransactionIsReportedWithItsOwnException` failed.

**Cost.** None.
