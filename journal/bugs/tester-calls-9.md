# tester-calls-9: a transaction did not wait at a full channel, and a map gave back a handle that it did not hold

**Status.** Fixed.

**Found by** a tester, on real processes, with no fault.

**How it showed.** A transaction that sent to a full channel, and changed an object on another shard, was refused at once. And after `put(tx, key,
handle)`, a map gave that same handle back, which closed with its own scope and not with the transaction's.

**Cause.** A commit that has locks can't wait at a shard, and the client tried again only after a conflict or a full heap. The map's changes kept the
caller's handle.

**Fix.** A full channel is waited for as a full heap is. The map keeps a handle of the transaction's own. The tester also found that a map reads with
its caller's schema, and fails clearly if that lacks the type. No document said otherwise, and the manual now says so.

**Tests.** `RoomWaitTest.oneOfTwoRoundsWaitsForRoomInAChannel` and `CollectionCallsTest.aHandleThatAMapGivesInATransactionIsTheTransactions` fail
without the fix.

**Cost.** Such a transaction's body runs again while it waits.
