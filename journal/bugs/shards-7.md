# shards-7: `get` could show a committed object as a reserved blank

**Status.** Fixed.

**Found by** review.

**How it showed.** A transaction had committed an object for another shard, which its home had yet to deliver. `get` said that it was a
blank, and `get MAP KEY` read the blank as a part of the map.

**Cause.** A program's call waits at a blank (X4). An operator's did not.

**Fix.** `Shard.show` refuses a blank, and says why. `get` asks again for up to 5 s, as it does at a lock.

**Tests.** `OperatorQueriesTest`, whose new case fails without the fix.

**Cost.** `get` of a blank that is really unused takes 5 s, and ends in a refusal.
