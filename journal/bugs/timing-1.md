# timing-1: transactions that only read kept out the only writer

**Status.** Fixed.

**Found by** review.

**How it showed.** 64 threads read two accounts on two shards. Another program's writes to them were refused after 5 s, with no fault.

**Cause.** A read of several shards takes shared locks, and a write needs an instant with none. Nothing stopped a new shared lock, not even
a claim.

**Fix.** One queue for each object, which all respect (X9). A transaction can't take a lock out of turn on an object that a claimant waits
to write. And a plain call, a batch, a migration or a commit on one shard claims its objects once it has found them locked three times
(`WaitingWrite`).

**Tests.** `SharedLockStarvationTest`, and `ShardModel` has the rule.

**Cost.** Such readers now have a conflict while a writer waits, and run again. A write that waits for locks sends a claim with each try.
