# lookalikes-hide-entry: an older program's search missed an entry whose set it saw fewer elements of

**Status.** Fixed, by [removing lambdas](../indexes-are-data.md). A path goes through the stored elements, and never through a Java `Set`. `IndexesRunNoCodeTest.elementsThatLookAlikeToAProgramHideNoEntryFromIt` shows that, for an added and a retired component.

The rest is the record up to `d0293a16`, whose code and tests for lambdas are gone. Its status then: Open. It is fixed where a newer program of this release indexes the value, and the searcher lacks an added component.

**Found by** an independent check.

**How it showed.** A record in a `Set` gained a component, and two elements differed only in that. An index on the set's size had 2, and the older program read 1, so its search for 1 missed the entry. Its `remove` threw, as in the last release. Its `open`, and searches that met the entry, threw too, which was new.

**Cause.** Writers allowed only for floats being read differently.

**Fix.** The check at `open` [bars only searches](lookalikes-skip-checks.md) for such a value, since it is no proof of a changed function.

To mark every value with such elements would stop searches of indexes that never look at them. So a writer, or a build, calls the function with the elements that each older version would read (`Lookalikes`). If the keys differ, it [marks the header](widened-float-splits-index.md) with the sizes of that version's records. A program whose records are no larger then throws `WrongTypeException` from its searches of that index.

The versions do not come from the registry, which does not show an older program that declared second. The writer begins with one component in each record, and adds one only to records within elements that still look alike. After 256 versions it marks for all older programs.

What stays open:

- The searcher has retired the component in which the elements differ, and the entry is written after its check. Any subset can be retired, which is too many to try. What is left to try is to have such a program announce its components in the header, as [a mixture of floats](two-widened-floats-hide-entry.md) is.
- The older program itself indexes the value, by a build or by putting its handle. It can't tell what a newer one's function gives. To refuse that would stop indexes that never look at the set.
- A writer with the last release's client leaves no mark, so only the check at `open` finds its entries.
- The older program's `remove` of such an entry still throws, with no effect.

**Tests.** In `OlderViewsTest`, `norDoTheyHideTheirEntryFromIt`, `aBuildWarnsTheOlderProgramToo` and `onlyTheVersionsToWhichAMapsKeysLookAlikeAreRefused` fail without the marks, and `elementsThatLookAlikeDoNotStopAnOlderProgramFromOpeningTheMap` without either change. On real processes, the search that first showed it now throws. `elementsThatDifferOnlyInARetiredComponentHideNoEntry` is expected to fail.

**Cost.** It falls only on a lambda's index of values that have records in a set or a map's keys. Each search reads a field of the header, and so needs its shard. Each write goes through those sets, and calls the constructors and the function again for each version to which elements would look alike, even if no such program exists. That was not measured. After a mark, the older program's searches of that index throw for every key, until it is dropped.
