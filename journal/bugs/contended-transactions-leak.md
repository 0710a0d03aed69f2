# contended-transactions-leak: each transaction that lost a conflict leaked memory in the client

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** After a full collection, an idle client held one `CallFuture` for each transaction that had run again, about 220 bytes each. A program with 30 MB died of `OutOfMemoryError`. No release had this bug.

**Cause.** The fix of client-dead-after-oom keeps each started call in `OpenCalls` until it completes. A transaction withdrew its claim by starting a call whose future nobody completed.

**Fix.** The withdrawal has no outcome, so it is posted to the loop without a future. A full mailbox can then no longer refuse it either. The other callers of `Engine.start` were read, and each hands its future to the work that completes it. The one without a deadline, `untilChanged`, is cancelled when its watch closes.

**Tests.** `ClientMemoryTest.aTransactionThatLostAConflictLeavesNoCallOpen`.

**Cost.** None.
