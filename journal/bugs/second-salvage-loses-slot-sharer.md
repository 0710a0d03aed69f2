# second-salvage-loses-slot-sharer: of two live ids in one slot, a second salvage kept only the later

**Status.** Fixed.

**Found by** an independent check of the narrowing of [salvage-loses-unproven-migrant](salvage-loses-unproven-migrant.md). No release has it.

**How it showed.** A salvage left 144 slots with two ids each. The earlier objects were migrated, and their birthplace was then lost. After the second salvage, just those 144 threw `LostException`.

**Cause.** `Relinker` still held that the earlier of two ids with one slot must have been freed. Its own new rule had made that false.

**Fix.** A forwarder is shared by every id that claims its slot, in any order. That deletes the rule for emptied shards. `why` also named a shared forwarder's first id for each of its targets, and now names the right one.

**Test.** `RelinkingTest.anEmptiedShardRelinksEveryIdOfASlotInAnyOrder` replaces one that asserted the false rule. The simulator's check no longer excuses this loss.

**Cost.** A copy that was garbage, but not yet swept, [stays as long as its slot's other id](shared-slot-keeps-garbage.md).
