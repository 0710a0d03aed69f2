# collections-10: an expiry in mid-stream gave `ClosedException`, and ended a watch

**Status.** Fixed.

**Found by** review.

**How it showed.** Another thread used the map first after the rejoin, and the stream was told that a scope had closed.

**Cause.** `Reopening` closed the expired program's parts, which the stream still had.

**Fix.** It only lets go of them. They hold nothing, and say that their program has expired.

**Tests.** `ExpiryInMidStreamTest`.

**Cost.** None.
