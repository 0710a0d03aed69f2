# full-node-never-returns: a node whose disk was too small stays out of its groups after the heap has shrunk

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** One of three nodes was restarted with a `disk` setting too small for its 120 MB. After the grace period the data was dropped, as `status` advised. A minute later the node still held the old state, and its groups had two copies.

**Cause.** A node that can't write counts as absent (`NodeLiveness`), so R9 drops it from its groups, and `Suspensions` takes it back only when it can write. But it can get room only by a smaller copy from a leader, and no leader talks to it any more.

**Fix.** A suspension is lifted while the node is heard, lacks only room, and holds a copy that is a sixteenth larger than the shard now is. It becomes a learner, and is sent the smaller copy as any member is. If it still can't write, it is suspended again.

A learner that recoveries do not wait for was the first idea. It would have changed R4, whereas this uses only steps that a returning node takes anyway.

A node whose whole state was still in its log was once seen to stay out in the simulator, saying that its setting allowed its next segment no room. The test of that case passes.

**Tests.** `ShortOfRoomTest.evenAfterTheGracePeriod` and `andIfAllOfItsStateIsStillInItsLog`.

**Cost.** While it is a learner, a full restart of that shard waits for the node.
