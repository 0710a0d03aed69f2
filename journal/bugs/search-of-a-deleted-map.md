# search-of-a-deleted-map: a search of a deleted map could blame its index, and not say that the map was gone

**Status.** Fixed.

**Found by** the simulator, in its first 120 runs of collections.

**How it showed.** A map had been deleted and made again under its name. A program that still had the old one open searched it by an index, and was told that the index had not been built, which need not be
true of the map that now had the name. A transaction that caught this committed without any look at the root. No data was lost.

**Cause.** `find` looked for the index before it went through the map's name, so its refusal escaped B9.

**Fix.** That refusal is checked against the root too.

**Tests.** `DeletedCollectionTest.aSearchOfADeletedMapSaysSoEvenIfItsIndexWasNeverBuilt`.

**Cost.** One request, only when the search fails.
