# two-widened-floats-hide-entry: a version that had widened only some floats missed an entry

**Status.** Open. It is fixed for values with up to six widened components that no float is equal to.

**Found by** an independent check.

**How it showed.** `Load(float weight, float limit)` had its floats widened in two releases. The third version indexed `weight < limit`, and stored (0.1, 0.1). The second found the entry by a scan, and not by a search. The last release does the same.

**Cause.** The fix of [widened-float-splits-index](widened-float-splits-index.md) tried the function with all the former floats rounded at once.

**Fix.** A writer also tries each mixture of the widened components that the value has inexact numbers in. If one gives other keys, it leaves a mark that stops the searches of versions in between. A build now leaves marks too.
To use the existing mark, or to refuse the write, would have stopped a pair of versions that widened both floats at once, and that agree.

What stays open is a value with more than six such components. The mixtures double with each, so only each alone, all but each, and all are tried. To mark every such value would stop searches of indexes that never look at the numbers. What is left to try is to record each version's floats in the registry, and try only those.
By reading, a build by a program that still has two floats likewise rounds both the other way at once.

**Tests.** `SeveralWidenedFloatsTest` has three that fail without the fix. `noMixtureOfSevenHidesAnEntry` is expected to fail. The case that first showed it passes on real processes.

**Cost.** With two or more widened floats, a write calls a lambda up to 63 times more, until the mark is there. An index's line in the header may have marks such as `*Load.limit`.
