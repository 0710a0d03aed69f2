# client-2: a blocking call on a ForkJoinPool threw, and took effect

**Status.** Fixed.

**Found by** review.

**How it showed.** Of 1,000 adds on the common pool, some 730 threw `RejectedExecutionException`, and all were done. Receives swallowed messages in the same way.

**Cause.** `managedBlock` throws when the pool may add no thread, and the call had been posted by then.

**Fix.** `Waiter` goes on waiting without a spare thread, also if the pool is stopping or no thread can be made. Receives, `close` and the wait for a rejoin now block through it too, and a watch polls.

**Tests.** `BlockedPoolTest`. On real processes its script showed the bug on the old code, and not in one run on the new.

**Cost.** None.
