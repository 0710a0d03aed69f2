# two-widened-floats-hide-entry: a version that had widened only some floats missed an entry

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** `Load(float weight, float limit)` had its floats widened in two releases. The third version indexed `weight < limit`, and stored (0.1, 0.1). The second found the entry by a scan, and not by a search. The last release does the same.

**Cause.** The fix of [widened-float-splits-index](widened-float-splits-index.md) tried the function with all the former floats rounded at once.

**Fix.** A writer also tries each mixture of the widened components that the value has inexact numbers in. If one gives other keys, it leaves a mark that stops the searches of versions in between. A build now leaves marks too.
To use the existing mark, or to refuse the write, would have stopped a pair of versions that widened both floats at once, and that agree.

That left a value with more than six such components. The mixtures double with each, so only each alone, all but each, and all are tried. To bar searches for every such value would stop indexes that never look at the numbers. To record each version's floats in the registry would not reach writers that are running.

So such a value leaves a mark that bars nobody. A version in between that sees it, at `open` or in a search, adds its own floats to the header, and then tries its function on every entry. Writers of such values read the header in their transactions, and try the mixtures that it lists. So each write comes either before the addition, and is checked by the searcher, or after it, and is checked by its writer.

By reading, a build by a program that still has two floats rounds both the other way at once. A newer program finds that out when it checks the map, with the limits of [changed-index-misses-entries](changed-index-misses-entries.md). A writer with the last release's client leaves no marks.

**Tests.** `SeveralWidenedFloatsTest`. Its first three fail without the marks, and the last three without the list of mixtures. The case that first showed it, with two floats, passes on real processes.

**Cost.** With two or more widened floats, a write calls a lambda up to 63 times more, until the mark is there. With over six, it validates the map's header too, and a version in between reads the whole map once more before it answers a search. An index's line in the header may have marks such as `*Load.limit`, `+Load.limit` and `=Load.limit&Load.weight`.
