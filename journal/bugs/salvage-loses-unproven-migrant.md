# salvage-loses-unproven-migrant: a salvage can still lose a migrated object with its birthplace

**Status.** Open.

**Found by** working out what the fix of [salvage-loses-migrated](salvage-loses-migrated.md) misses.

**How it shows.** The object throws `LostException` after a salvage that named its birthplace, but not the shard that it is on. That takes one of these:

1. The loss comes before protocol 10 has been in force for three full cycles. `finish-upgrade` now returns only after those, since a shard reports protocol 9 until its census has ended. Protocol 9 has no room for a copy's id, and its nodes must be able to read all that is stored.
2. Its birthplace has gone back to before it was made, and its slot has an earlier object that can't move: a part of a collection or a channel, or another migrant's copy. That one is kept, since it may be the only way to much else there.

**Cause.** A reference names a slot of the birthplace, and a slot holds one object.

**What has been fixed.** Three other cases are gone.

- An object that migrated before the upgrade never got its id. Each birthplace now makes a census of its forwarders (`MigrantCensus`). The forwarder that a second move leaves behind looks just the same, and would give the copy a wrong id. So the census waits for a full cycle, which frees those. A shard also takes no `SAVE` with an id until it has switched, or it would drop the id.
- `migrate` returned at the source's commit, before the destination had proof. It now waits for that, which costs a round trip and a write. At first it waited for the source to log the answer too, and that broke `PauseTest`'s bound on a slow network, by 41 ms. A second move's `UNPIN` waits for the birthplace, which may be down, so such a move sends a `PROVE` beside it. A move that has not returned can still be lost with its source, where the object was when the call began.
- Any earlier object used to keep its slot. Now a program's own object moves aside, as if it had migrated within its shard, and the forwarder in its slot stands for both ids (`Relinker`, `ForwarderLayout`). The collector needs no new rule, since it marks by slot and follows every reference of a forwarder. The price is that each of the two keeps the other alive. The first version let the object that had moved aside block the next id that wanted its new slot, so it now moves again. One seed of 1,700 with foundings reaches this.

**A fourth went in 0.3.0:** no surviving node had a map that listed the birthplace, since that was opened, used and lost before a heartbeat could spread the map. The idea was to add an empty shard for it, and the obstacle that
a plan is drawn before any heap is read. So the founding adds it. In a relink, a shard reports each birthplace that its map lacks, and keeps those copies' ids. The coordinator creates every shard up to the highest, as it would any new one, opens them as
emptied, and has the step repeated. A shard that the map lists as not yet open goes in the plan itself. No format changes, but the findings of a relink mean something new, so this needs protocol 12. If a founder of the added shard restarts before that
opens, the shard is given up, since no id is used twice, and the copy is held as in case 2. `UnlistedBirthplaceTest` shows it in virtual time, with the planted `unlisted-birthplace-is-not-added`. Three other ways were rejected:

- To ask the frozen nodes. They have not replayed their logs.
- To refuse a move until the destination's map lists the source. Only its leader can check that, and the leader may be among the lost.
- To add a few shards blindly. Nothing bounds how many were opened, and each would stay for ever.

**What limits the harm.** The id is lost, but the object is not freed: [a salvage holds](../salvage-hold.md) it. In case 2 the copy knows its id, so its shard records the
pair before it disowns the copy (`HoldState`), and the command lists it and gives it the root `salvaged/ID/COPY`, which outlasts the hold. In case 1 nothing shows that it is a copy, and
`driftwood held` lists it as an orphan. The manual now says that an id belongs to its birthplace. A census that has not ended waits for the hold, which prolongs case 1.

**What was rejected, from reading.**

- To move every kind of object aside. Programs do not follow a forwarder to a collection's part, and a channel's cells are found by slot. A migrant's copy would leave a chain that no later move could shorten (T4).
- To give the slot to the later id in every case. That keeps the promise to the letter, with less code. But the earlier object may be the old top of the map that leads to the whole heap, which would then be freed to save one object.
- A table of displaced ids beside the slots. Every path by which the two collectors turn a reference into a slot would have to consult it, and one that forgot would free a live object. To pin its entries instead would keep all that they lead to for ever.

The first case can't be fixed: the copy and the forwarder that was lost were the only records of the move.

**Test.** `RelinkingTest.aPartOfACollectionMakesWayToo` is expected to fail. The fixes have tests beside it, and every seed of the simulator ends by checking that each copy has its id.
