# client-9: a stale attempt was an error, and was not run again

**Status.** Fixed.

**Found by** review.

**How it showed.** A body read a length and wrote a row's last field, while a rival shortened both. The caller got `BadArgumentException`,
though either serial order commits.

**Cause.** Readings that came in one reply were never validated. That is right for the body's own exception, but a shard's objection is of a
later instant.

**Fix.** After an objection the readings are always validated (X8).

**Tests.** `CallEdgesTest.aShardsObjectionToAStaleAttemptIsAConflictEvenAfterOneReading`.

**Cost.** One more round trip for a transaction that a shard objects to.
