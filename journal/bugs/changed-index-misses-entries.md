# changed-index-misses-entries: an index whose function had changed missed entries

**Status.** Fixed, by [removing lambdas](../indexes-are-data.md). The header has the path, so another one is refused by `open` and by `find`, and no writer uses it. `ChangedIndexTest.soIsAnotherPathAndTheFirstLosesNoEntry` and `IndexPathsTest.aLambdaIsRefusedAtOnceAndToldWhatToWrite` show that.

The rest is the record up to `d0293a16`, whose code and tests for lambdas are gone. Its status then: Open. A change is refused if any entry shows it when the map is opened.

**Found by** an independent check.

**How it showed.** A program's next version changed an index's lambda, and kept its name. The map opened, and a search found none of ten entries.

**Cause.** The heap can't hold a function, and nothing compared the function with the index's contents.

**Fix.** At first `open` tried the function on a sample of 64 entries, and took an outage for a pass. It now tries every entry of the index and of the map (`IndexCheck`), so it sees other keys, fewer keys and more keys.
A key that seems to be missing is looked up again in a transaction, so a writer can't cause a false refusal. If the map was empty or out of reach, or the index not built, searches check the map, a part at a time. Every search also checks that each entry which it gives has the key.

At first no search answered until that was done. That failed programs whose functions had never changed: see [first-search-outlasts-transaction](first-search-outlasts-transaction.md) and [searches-refused-beside-dead-shard](searches-refused-beside-dead-shard.md). So where `open` could not check, a changed function's searches can again miss entries, until the check reaches one that shows the change. `IndexCheckTest.aChangeThatOnlyAnUncheckedEntryShowsHidesNoEntry` is expected to fail.

The rest of what stays open takes two programs that run at once, with functions that agreed on every entry when the later one opened the map. An entry that one of them then writes can be missed by the other's searches, until that one opens the map again. A newer constructor that normalises an indexed component is such a change: the older writer has never run it, and the heap has no sign of it.

No search that leaves an entry unread can close this. A function is known only by calling it, and the writer has never called the searcher's, so any entry that the searcher has not tried may have the key. Writers keep no list of their changes, so to find those entries is to read the whole map.
For 300,000 entries that took 3.8 to 10 s on a crowded machine. At each search, no transaction on such a map would end by its deadline.
A fingerprint of the bytecode changes with the compiler, misses a change in a method that the function calls, and can't be had for `Index.ofEach`.

**No complete fix is possible** while programs whose functions have not changed go on working. Suppose that a search answers, and that its program has not called its function on some entry. Take a second program whose function differs only in giving that entry the key that is sought. All the calls that were made give both the same results, so both get the same answer, and the second's is wrong. Their code can't tell them apart either: whether two pieces of code are the same function can't be decided, and the manual lets the code differ. So before it answers, a search must have called its function on every entry, or else must throw, in both programs.

But other programs can write any number of entries between two searches, or put them on a shard that is now away. The first program, which keeps every rule, would then have its searches refused. That was tried, and gave the two bugs above.

The last idea was a log of each index's changes, which searchers check from where they left off. It was not built. It only finds the entries, and the argument is about the calls. Each searcher would have to keep up with all the writers together, and the last release's writers would log nothing. Guarantee 22 has always required that a function never changes.

**Tests.** `ChangedIndexTest.aLambdaThatGivesOtherOrFewerOrMoreKeysIsRefused`, `oneThatOpenedAnEmptyMapIsRefusedAtItsSearch` and `aSearchGivesNoEntryThatLacksItsKey` fail without any check, and `soIsOneThatDiffersForOneEntryOfMany` with the sample.
The case that first showed it passes on real processes. `aChangeThatOnlyALaterEntryShowsHidesNoEntry` is expected to fail.

**Cost.** For each index that is not on an accessor, `open` reads the index's keys and the whole map. That is the time above, against 12 s for the build. If a shard is away, it waits for one deadline, and then opens.
An index that the last release left with one wrong key is now always refused, and must be dropped.
