# shards-4: migration made objects of a healthy shard depend on one that was down

**Status.** Open. A move to a shard that is down is now called off. A moved object is found through any running member of its birthplace, but still needs one.

**Found by** review.

**How it showed.** An object that was asked to move to a shard with no majority refused every write from then on. And a program with no hint could not read an object that had come from that shard.

**Cause.** The source froze the object before the destination had said anything, and no step gave up. A reference names the birthplace, whose forwarder is the only way on.

**Fix.** A leader logs `CALL_OFF` for the moves to a shard that has answered for none in 3 s, or longer for a large object. The object thaws. Its references are copied and pinned until the destination has answered `DROP`, since that may have saved the body. Those copies may pass a full shard's limit by a thirty-second, up to 8 MiB ([tester-moves-1](tester-moves-1.md)). To find a moved object without its birthplace would take a second index of all moves, on other nodes, or rewriting every reference to it. That was not tried.

Rule T8 lets any member give a committed forwarder as a hint. A program asks once the shard has been silent for 0.6 s, and then sends its reads, and the writes that have not left, after the object. A write that has left may have run before the move, so it stays unknown. Two traps were seen while it was designed. A search took a second arrival at an empty place as proof that the object was gone, which a member that is behind could cause. And after a salvage such a member may have a forwarder that has since been relinked. To ask every other shard for the id was considered for a birthplace with no member, but each failed read would then be a broadcast and a scan.

Two fixes for the full source were tried. Each thawed the object, and each brought a worse bug, so neither was kept.

- **No bound on the copies.** They took the room that is kept for messages which go back, and such a message was refused, so it could be lost (T2). A shard could also come to twice its limit.
- **No copy where there is no room.** What the body had pointed to was then pinned by nothing, while the destination may have a pinned copy that points to it. No program should ever reach that copy,
  but promise 3 says that nothing which a migration reaches is freed, and the simulator's oracle counts it so.

From protocol 12, a move that this overdraft could not call off, beside the others, makes its copy as it starts. If there is no room for that, it is refused with `HeapFullException`, and the object stays writable. To refuse with no copy would not do, since the shard can fill afterwards. To copy for every move would fill the overdraft with garbage just as a full shard is being emptied. The price is that an object whose references take over a thirty-second of its shard needs that much room to leave it.

**Tests.** `RacesTest.t4AMoveToASilentShard...` and `t4AMoveThatWasCalledOff...`. `StrandedObjectsTest` has both halves, the open one as a known bug, and `ShardFuzzTest` models the record. `FullShardMovesTest` has a test that each of the two failed fixes breaks, and three for the early copy. Its shard now fills after the move has begun, since a wide move from one that is full already is refused. On real processes the write that was always refused is now done, and so is the read.

**Cost.** Protocol and log: one stage and one record, and two messages in protocol 10. A move across an outage of over 3 s is now refused, where it used to wait.
