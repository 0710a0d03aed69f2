# storage-6: a member that had logged far more than it had applied ran out of disk

**Status.** Fixed.

**Found by** the simulator, in seed 950105 at e98137f, and traced by review.

**How it showed.** A write of the log was refused by the `disk` setting, and the node acknowledged nothing ever after.

**Cause.** The reserve knew only of what had been applied. Checkpoints that freed no segment used up the slack with their records. And nothing can be trimmed
until the write that was refused is durable.

**Fix.** An entry counts from when it is appended, with room for the state that it may become. With no room, a checkpoint is begun only if it can free something.
Other files leave room for all that the log has taken and not yet written.

The simulator now fails a run in which the setting stops any write of the log or of a checkpoint. That check, in `TightDisksTest`, found more, all fixed:

- A checkpoint began while its predecessor, or a copy, still took the reserve. It now waits for them.
- A group with no leader could not repeat its last few entries, for want of slack, and so held the whole log.
- An append or an entry could be larger than the slack, since only some room was asked for. A follower now takes as much of an append as fits, and a large
  entry waits while the log is trimmed.
- A leader that was sending an old checkpoint took that for pressure, and trimmed the log that its follower needed next, again and again.
- A leader kept an old checkpoint for a follower whose disk hung, and so had no room itself. It now gives that transfer up.
- The newest segment could be in a file that a large entry had once stretched, and so take all of the log's room for good. On a tight disk such files now go.
- The reserve file could be cut to make room for its own next page, which left it miscounted.

**Tests.** `StuckDisksTest.aMemberThatCouldNotReadForAWhileCatchesUp` and `anEntryThatIsLargeForTheDiskWaitsForRoom` fail without the fix, and so does
`StorageTest.aFileThatALargeEntryHasStretchedDoesNotKeepTheRoomOfTheLog`. Seeds have shifted, so 950105 is no longer that run.

**Cost.** On a tight disk a burst is held back sooner, and a member that can't apply stops logging sooner. Speed was not measured.
