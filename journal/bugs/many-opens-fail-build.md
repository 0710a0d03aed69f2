# many-opens-fail-build: opens fail when many programs build one new index at once

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** 120 clients on three cores opened a map of 5,000 entries with a new index, and 106 got `PartlyDoneException`. With 30, all succeeded.

**Cause.** Every opener runs the whole build on the same leaves.

**Fix.** Builders take turns (`BuildTurn`). The one whose turn it is changes a field of the header four times a second, and the others wait for the index to be ready. After three seconds with no change, one of them takes over.
A program waits for two turns at most, so that in an outage they do not fail one after another. To tell progress from the trees themselves was weighed, but the backfill shows only to a scan of the whole index.
At first the turn was claimed in a transaction, and 11 of 120 opens still lost that until their deadlines. It is now a compare-and-set.

**Tests.** `ConcurrentBuildsTest.aProgramThatOpensAMapDuringABuildDoesNotRepeatIt` fails without the fix. It counted the second program's calls of the function, which every `open` now makes, and now expects it to commit nothing while the first is held up.
`theTurnOfABuilderThatDiedIsTakenOver` pins the field.

**Cost.** A header has eight more bytes after its last declaration. The last release ignores them, or writes its next declaration over them, and builds without waiting. A build takes three more writes. A builder that lives, but whose function never returns, keeps the others waiting.
