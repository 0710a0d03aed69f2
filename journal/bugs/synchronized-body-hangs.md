# synchronized-body-hangs: a read inside `synchronized (tx)` never ended

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** On a healthy cluster, a body read inside `synchronized (tx)`. With a deadline of 5 s it had not returned after 20 s.

**Cause.** The attempt's state was guarded by the monitor of the public `Transaction`. The client's loop needs that to deliver the answer for which the body was waiting.

**Fix.** The attempt is guarded by the monitor of its `AttemptReads`. The typed layer's `Rewrites` must share it, since a lock of its own would be taken in both orders, so `Transaction.monitor` gives it out. The blocks made the file too long, so its reads moved to `OwnReads`, unchanged.

**Tests.** `SharedTransactionTest.aBodyMayLockItsTransactionAroundACall`.

**Cost.** None.
