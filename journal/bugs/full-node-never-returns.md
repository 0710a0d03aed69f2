# full-node-never-returns: a node whose disk was too small stays out of its groups after the heap has shrunk

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** One of three nodes was restarted with a `disk` setting too small for its 120 MB. After the grace period the data was dropped, as `status` advised. A minute later the node still held the old state, and its groups had two copies.

**Cause.** A node that can't write counts as absent (`NodeLiveness`), so R9 drops it from its groups, and `Suspensions` takes it back only when it can write. But it can get room only by a smaller copy from a leader, and no leader talks to it any more.

**Fix.** A suspension is lifted while the node is heard, lacks only room, and holds a copy that is a sixteenth larger than the shard now is. It becomes a learner, and is sent the smaller copy as any member is. If it still can't write, it is suspended again.

A learner that recoveries do not wait for was the first idea. It would have changed R4, whereas this uses only steps that a returning node takes anyway.

A second cause kept a node out, saying that its setting allowed its next segment no room. It was first put down to a state that was still in the log, but a test of that passed. A log that started above its setting could not grow at all, so one with no spare file could not write the records that would free its segments. Such a log may now grow by its slack.

**Tests.** `ShortOfRoomTest.evenAfterTheGracePeriod`, `andIfAllOfItsStateIsStillInItsLog` and `andIfItHasSeveralLogs`.

**Cost.** While it is a learner, a full restart of that shard waits for the node.
