# first-search-outlasts-transaction: a first search read the whole map in its transaction

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program opened a map of 500,000 entries `withoutBuilding()`, and another built the index. All 16 of the first one's transactions that searched it were refused at their deadline. The last release answered them.

**Cause.** The fix of [changed-index-misses-entries](changed-index-misses-entries.md) let no search answer until the function had been tried on every entry, and each thread did that for itself.

**Fix.** The check goes on in spells (`CheckProgress`). One search at a time gives it at most a quarter of its time, and then answers. After a spell that was cut short, searches are left alone for as long as that one had left. That narrows the fix of [changed-index-misses-entries](changed-index-misses-entries.md). An index from before a salvage is still checked to the end first, since it can lack entries through no fault of the program.

A thread of its own for the check was written first, and dropped: the simulator runs this code, and must stay deterministic.

**Tests.** `IndexCheckTest.aSearchLeavesForLaterWhatItHasNoTimeToCheck` fails without the fix. The case that first showed it passes on real processes.

**Cost.** Until the map has been checked, a search now and then takes a quarter of its deadline longer. The 16 transactions took 1.4 s, against 80 ms with the last release.
