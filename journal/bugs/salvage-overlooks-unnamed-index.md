# salvage-overlooks-unnamed-index: a salvage's report overlooks the damaged index of a map with no name

**Status.** Open. No fix has been tried yet.

**Found by** an independent check.

**How it shows.** After a salvage that took shards back, searches in 11 of 60 maps from `HeapMap.create` found fewer entries than scans. No call failed, and the report named none of them.

**Cause.** `DamageSurvey` looks only at collections that a named root points to. After a loss, `find` checks for extra entries, but can't see missing ones.

**What is left to try.** Keep in the header the era in which an index became ready, and have `open` rebuild it after a later loss. Or have the founding's scan list the maps' headers by their type.

**Test.** `LostIndexLeafTest.theSurveyFindsItThoughItsMapHasNoName`.
