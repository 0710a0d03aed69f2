# collections-20: appends by several threads of one transaction overwrote each other

**Status.** Fixed.

**Found by** review.

**How it showed.** A body appended 300 elements from a parallel stream and committed. The list had about 30.

**Cause.** Validation keeps transactions apart, but not the threads of one. Each call that reads and then writes had the gap: `add`, `update`, `putIfAbsent`, `compareAndSet`, and the upkeep of indexes. So had `tx.set` of a value with handles in it, which is two writes.

**Fix.** Each attempt has a `CallLock`, which every change to a collection holds, and so does the making of a stream. The wait for it ends at the deadline. A body that returns while another thread holds it commits nothing. `tx.set` makes its writes under the transaction's monitor.

**Tests.** `SharedTransactionTest`. The reproduction on node processes exited with 1 before the fix, and three times with 0 after it.

**Cost.** Changes to collections by the threads of one transaction no longer overlap. Not measured.
