# salvage-loses-unproven-migrant: a salvage can still lose a migrated object with its birthplace

**Status.** Open.

**Found by** working out what the fix of [salvage-loses-migrated](salvage-loses-migrated.md) misses.

**How it shows.** The object throws `LostException` after a salvage that named its birthplace, but not the shard that it is on. That takes one of these:

1. The loss comes before protocol 10 has been in force for three full cycles. Protocol 9 has no room for a copy's id, and its nodes must be able to read all that is stored.
2. Its birthplace has gone back to before it was made, and has an earlier object in its slot. That one is kept, since it may be the only way to much else there.
3. The directory has gone back too, and no longer lists its birthplace.

**Cause.** A reference names a slot of the birthplace, and a slot holds one object.

**What has been fixed.** Two other cases are gone.

- An object that migrated before the upgrade never got its id. Each birthplace now makes a census of its forwarders (`MigrantCensus`). The forwarder that a second move leaves behind looks just the same, and would give the copy a wrong id. So the census waits for a full cycle, which frees those. A shard also takes no `SAVE` with an id until it has switched, or it would drop the id.
- `migrate` returned at the source's commit, before the destination had proof. It now waits for that, which costs a round trip and a write. At first it waited for the source to log the answer too, and that broke `PauseTest`'s bound on a slow network, by 41 ms. A second move's `UNPIN` waits for the birthplace, which may be down, so such a move sends a `PROVE` beside it. A move that has not returned can still be lost with its source, where the object was when the call began.

**What is left to try.** For the second, a table of displaced ids beside the slots, which every lookup and the mark would have to consult. For the third, a founding that adds an empty shard for each birthplace that a copy names.

**Test.** `RelinkingTest.aShardThatHasGoneBackRelinksAnIdWhoseSlotHasAnEarlierObject` is expected to fail. The fixes have tests beside it, and every seed of the simulator ends by checking that each copy has its id.
