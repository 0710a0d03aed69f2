# equal-records-hide-entry: if a lambda compares nested records that have gained a component, searches can miss entries, and neither version can open the map again

**Status.** Fixed, by [removing lambdas](../indexes-are-data.md). The result of a comparison is stored by its writer, and `open` compares no entries. `IndexesRunNoCodeTest.recordsThatAreEqualOnlyToTheOlderProgramHideNoEntryAndStopNoOpening` shows that.

The rest is the record up to `d0293a16`, whose code and tests for lambdas are gone. Its status then: Not fixed, and with no test yet.

**Found by** an independent check on real processes, with a control.

**Cause.** `Lookalikes` considers only records in sets and keys, so no mark is left, and `IndexCheck` takes the other keys for a changed function. The last release misses the entries too, but opens the map.

**What is left to try.** Have `open` pass over values with data that the program lacks, and refuse its writes of them. No fix has been tried.
