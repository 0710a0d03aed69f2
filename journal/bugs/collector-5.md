# collector-5: transactions on a wide object made three cycles in four fail

**Status.** Fixed.

**Found by** review.

**How it showed.** As [shards-3](shards-3.md), found apart from it.

**Cause.** The same.

**Fix.** The same.

**Tests.** `LargeObjectWritesTest`.

**Cost.** The same.
