# client-10: an altered ticket left a search that never ended

**Status.** Fixed.

**Found by** review.

**How it showed.** The client asked for the map twice a second for good.

**Cause.** It searched for the leader of a shard that does not exist.

**Fix.** The search for a shard that is not on the map ends when no work waits for it.

**Tests.** `EndingCallsTest.aTicketForNoShard...`.

**Cost.** None.
