# client-3: a transaction that waited for room never ended after a close or an expiry

**Status.** Fixed.

**Found by** review.

**How it showed.** Its future never completed.

**Cause.** The failure of the wait was taken for that of an attempt, and so it waited again.

**Fix.** A wait that fails ends the call.

**Tests.** `RoomWaitTest`, `EndingCallsTest.aTransactionThatWaitsForRoom...`.

**Cost.** None.
