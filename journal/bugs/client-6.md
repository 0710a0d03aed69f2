# client-6: an expired client could not join again while its seeds were down

**Status.** Fixed.

**Found by** review.

**How it showed.** A client outlived its seed and was expired. It never joined again, though it knew two nodes that served.

**Cause.** Each new program started from the first `Options`, and dropped the map.

**Fix.** Its seeds are now those and every node that the last program knew.

**Tests.** `RejoinTest`.

**Cost.** None.
