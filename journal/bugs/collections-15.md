# collections-15: closing a map did not end its watches

**Status.** Fixed.

**Found by** review.

**How it showed.** `next` went on waiting, though its Javadoc promises `ClosedException`.

**Cause.** A map did not know its watches.

**Fix.** It keeps them, weakly, and closes them.

**Tests.** `CollectionCallsTest.closingAMapEndsTheWaitOfItsWatch`.

**Cost.** None.
