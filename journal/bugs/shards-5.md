# shards-5: a transaction on many migrated objects ran out of time

**Status.** Fixed.

**Found by** review.

**How it showed.** One that set a field in each of 4,000 objects, which had moved earlier, was refused after 5 s.

**Cause.** A shard names only the first forwarder that it meets, and each answer cost a whole new plan.

**Fix.** At the second such answer the commit looks up all its objects.

**Tests.** `MigratedObjectsTest.aTransactionMakesNoPlan...`. On real processes its script showed the bug on the old code, and not in one run on the new.

**Cost.** None, unless two objects have moved. Then one more round of reads.
