# collections-7: the example brought back a cancelled booking

**Status.** Fixed.

**Found by** review.

**How it showed.** A request to book arrived after its repeat had been booked and cancelled, and took the slot again.

**Cause.** `cancel` removed the key, which was all that `book` had to know a repeat by.

**Fix.** `Cancellations` keeps each cancelled id, even one that was not booked yet, and `book` rejects it.

**Tests.** Two in `ShipmentsTest`. Its test of what a cancellation leaves behind now expects that one object. The reproduction on node processes exited with 1 before the fix, and three times with 0 after it.

**Cost.** An entry and an object for each cancellation, for good.
