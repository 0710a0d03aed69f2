# changed-index-misses-entries: an index whose function had changed missed entries

**Status.** Open. A change that a sample shows is refused.

**Found by** an independent check.

**How it showed.** A program's next version changed an index's lambda, and kept its name. The map opened, and a search found none of ten entries.

**Cause.** The heap can't hold a function, and nothing compared the function with the index's contents.

**Fix.** `open` tries the function on up to 16 entries of the first and the last leaf, of both the index and the map. So it sees other keys, fewer keys and more keys. A key that seems to be missing is looked up again in a transaction, so a writer can't cause a false refusal. If the map was empty or the index not built, a search takes the sample. Every search also checks that each entry which it gives has the key.

What stays open is a change that no sampled entry shows, or a sample that can't be read during an outage. A search can then miss entries, and that program's writes can hide entries from the others.

Two ways to close that were weighed and not built. A fingerprint of the function's bytecode changes with the compiler and with a renamed component, and misses a change in a method that the function calls, so it would refuse sound programs and pass unsound ones. To try every entry at each `open` costs as much as a build, and says nothing of the values that come later, which is the case in the failing test.

**Tests.** `ChangedIndexTest.aLambdaThatGivesOtherOrFewerOrMoreKeysIsRefused`, `oneThatOpenedAnEmptyMapIsRefusedAtItsSearch` and `aSearchGivesNoEntryThatLacksItsKey` fail without the fix. The case that first showed it passes on real processes. `aChangeThatTheSampleMissesHidesNoEntry` is expected to fail.

**Cost.** For each index that is not on an accessor, `open` reads up to four leaves and 64 values, and looks up to 256 keys up. If a shard of those is away, it waits for one deadline, and then opens. A search calls the function once for each entry that it gives.
