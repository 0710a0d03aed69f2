# storage-5: a member with no room was never sent the copy that would make some

**Status.** Fixed.

**Found by** review.

**How it showed.** A node was away while the objects moved from one shard to another. It got the large new copy first, beside its large old one, and acknowledged nothing ever after.

**Cause.** A copy asked for no room. And a member with none ignored appends, so its leader never learned that it needed a copy.

**Fix.** A copy begins with its size. One that is larger than the state it replaces is taken only if every group could still checkpoint, and room is kept for it from then
on. Half a copy that nobody finishes is dropped. A member that is out of room takes appends without their entries, so it learns what is committed, and
rejects what does not match. It also sends `NO_ROOM`. If the leader's state is smaller it then sends a copy, even where its log would reach, after a new
checkpoint if need be.

**Tests.** `StuckDisksTest.aMemberWithNoRoomIsSentTheCopyThatWouldMakeSome` and `aMemberWithNoRoomForTheEntriesThatWouldMakeSomeIsSentACopy` fail without the fix.
On real processes the node caught up within 5 s.

**Cost.** Protocol: a new message, and eight bytes more in a snapshot's first chunk. A refused copy is offered again after an election timeout.
