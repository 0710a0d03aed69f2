# lazy-list-hangs-the-loop: a record whose list reads as it is iterated hangs its client for good

**Status.** Fixed.

**Found by** reading the code, in an independent check of the new data path.

**How it showed.** A body made a record from a view of another list, such as `Lists.transform(legs, leg -> tx.get(leg).to())`, and gave it to `tx.create` or `tx.define`. The read could never end.

**Cause.** Once records were encoded straight into their images, their accessors and collections ran under the transaction's monitor. The loop needs that monitor to note each reading, so each waited for the other.
A list that was merely slow could hold up the loop too. `tx.set` had encoded its value under the monitor before that.

**Fix.** A record is taken apart before the monitor is taken, and only its handles are resolved under it. `tx.set` takes the monitor only to store what it has encoded.

**Tests.** `LazyComponentsTest`, whose three tests failed.

**Cost.** One more small array for each new record. It was not timed.
