# client-7: a connection that gave up while it joined left a program behind

**Status.** Fixed.

**Found by** review.

**How it showed.** A connection timed out with its JOIN on its way. The program was listed, and held up full cycles for its whole lease.

**Cause.** LEAVE was sent only by a program that had heard JOINED.

**Fix.** It goes on asking for up to three seconds, as one that leaves does, and leaves when JOINED comes. If the directory is out of reach for all that time, the lease still has to run out.

**Tests.** `AbandonedJoinTest`.

**Cost.** Closing such a connection can take three seconds. The failure of `connect` does not wait for that.
