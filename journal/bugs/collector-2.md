# collector-2: a transaction's view gave out handles that nobody held

**Status.** Fixed.

**Found by** review.

**How it showed.** A body stored a handle that another scope held, and read it back. That scope closed, and the object was collected. The
handle from the view could still be kept and stored, so a root led to a freed object.

**Cause.** An attempt held what it had borrowed only at its commit, but its views gave out handles as if it held them already.

**Fix.** An attempt takes its own hold on all that it has borrowed before it shows any of its writes.

**Tests.** `BorrowedHandlesTest`.

**Cost.** None for a body that does not read after it writes. One that does makes a copy of each borrowed handle.
