# searches-refused-beside-dead-shard: a map that was opened in an outage answered no search

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Two of six nodes were killed. A program that then opened a map with a lambda's index had none of 100 searches answered. The last release answered 16 to 33.

**Cause.** The fix of [changed-index-misses-entries](changed-index-misses-entries.md) needed every leaf of the map and the index before any search.

**Fix.** An outage only ends a [spell of the check](first-search-outlasts-transaction.md), and the search goes on. The case then had 32 answered. An index from before a salvage still needs its whole map once.

**Tests.** `CheckProgressTest.anOutageThatTheCheckMeetsFailsNoSearchAndDelaysOnlyOne` is of the new class, so it could not be run without the fix. The case that first showed it passes on real processes.

**Cost.** Such an `open` still waits for one deadline. During the outage, a search now and then waits for a quarter of its own.
