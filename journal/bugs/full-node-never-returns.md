# full-node-never-returns: a node whose disk was too small stays out of its groups after the heap has shrunk

**Status.** Open.

**Found by** an independent check.

**How it showed.** One of three nodes was restarted with a `disk` setting too small for its 120 MB. After the grace period the data was dropped, as `status` advised. A minute later the node still held the old state, and its groups had two copies.

**Cause.** A node that can't write counts as absent (`NodeLiveness`), so R9 drops it from its groups, and `Suspensions` takes it back only when it can write. But it can get room only by a smaller copy from a leader, and no leader talks to it any more.

**Fix.** None yet. Keep a suspended node that is heard, but out of room, as a learner that a recovery does not wait for.

While the test was written, a node whose whole state was still in its log stayed out even when the data was dropped within the grace period. It said that its setting allowed its next segment no room. That was seen only in the simulator, and is not traced.

**Tests.** `ShortOfRoomTest.evenAfterTheGracePeriod`, which is expected to fail. The one before it drops the data within the grace period, and passes.

**Cost.** None.
