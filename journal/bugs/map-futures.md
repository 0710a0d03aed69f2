# map-futures: a write to a map that a transaction's body had in flight was dropped, failed, or stalled the client

**Status.** Fixed, before any release had it.

**Found by** reading the code of `putAsync` and its kin, independently of its author.

| how it showed | cause | fix |
|---|---|---|
| A body removed one key, and did not wait for its `putAsync` of another. The removal was committed alone, and only the future that nobody looked at said so | The end of a body looks only at whether the `CallLock` is held, and such a write takes that just for its last step | `TreeChanges` counts the unfinished writes, and the transaction fails with a `BadArgumentException` |
| Of two writes of one key of an indexed map, one failed with a `DeclarationException` that said to drop the index | It compared the index with the old value before it had checked that no other write had overtaken it | The comparison comes after that check, under the lock |
| A future's last step blocked the client's loop, if the body was in a blocking call on a collection. The first such transaction took about 0.2 s | The loop waited for the lock, whose holder waited for the loop, until the loop was moved to another thread | The step waits on a future |

**Tests.** `FuturesInTransactionsTest`, of which two tests failed before the fix, and `CallLockTest` for the third row.

**Wrong guesses.** The third was expected to be a deadlock. An add to an object that has migrated, adds to a record with the shape of a table, appends across
small pages, keys of 1,000 bytes, and two index builds beside a load and writers that had not declared the index all gave right answers.
