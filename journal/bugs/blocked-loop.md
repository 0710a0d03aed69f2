# blocked-loop: a callback that blocked held up every call, and the lease

**Status.** Fixed.

**Found by** trying faults that users have reported against other systems.

**How it showed.** After one `join()` in a callback, other threads' calls were still waiting 20 s into a deadline of 1 s. Nothing was logged.

**Cause.** The application's code ran in the middle of the loop's own, and deadlines are that loop's timers.

**Fix.** Another thread takes the loop over: see [Callbacks that block](../blocked-loop.md).

**Tests.** `BlockedLoopTest` and `SomebodyElsesJvmTest`.

**Cost.** A thread for each client, and a compare-and-set for each callback. Callbacks can overlap once one has been slow.
