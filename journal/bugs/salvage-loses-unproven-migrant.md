# salvage-loses-unproven-migrant: a salvage can still lose a migrated object with its birthplace

**Status.** Open.

**Found by** working out what the fix of [salvage-loses-migrated](salvage-loses-migrated.md) misses.

**How it shows.** The object throws `LostException` after a salvage that named its birthplace, but not the shard that it is on. That takes one of these:

1. It migrated before protocol 10 was in force, so its copy has no id.
2. Its source was lost between committing the move and telling the destination, and nobody has changed it since. The destination can't tell that from a move that was called off, after which the object may have been written. No fix is possible while `migrate` returns at the commit.
3. Its birthplace has gone back to before it was made, and has an earlier object in its slot. That one is kept, since it may be the only way to much else there.
4. The directory has gone back too, and no longer lists its birthplace.

**What is left to try.** For the first, each birthplace could pass over its forwarders after the upgrade, and tell the destinations. Until then, to migrate the object again gives it an id. For the second, `migrate` could wait for `UNPIN`, at the price of a round trip and a write.

**Test.** `RelinkingTest.oneThatMigratedBeforeTheUpgradeIsOffered`.
