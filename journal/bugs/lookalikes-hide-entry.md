# lookalikes-hide-entry: an older program's search missed an entry whose set it saw fewer elements of

**Status.** Open. The older program can open the map again.

**Found by** an independent check.

**How it showed.** A record in a `Set` gained a component, and two elements differed only in that. An index on the set's size had 2, and the older program read 1, so its search for 1 missed the entry. Its `remove` threw, as in the last release. Its `open`, and searches that met the entry, threw too, which was new.

**Cause.** Writers allow only for floats being read differently.

**Fix.** The check at `open` now passes over such a value, since it is no sign of a changed function. A search that meets it under a key that this program does not give it still throws.

No fix of the miss has been tried, for want of time. To mark every value with such elements would stop searches of indexes that never look at them. What is left to try is to have the writer call the function with the elements that each earlier declaration would see, and [mark the header](widened-float-splits-index.md) if the keys differ.

**Tests.** `OlderViewsTest.elementsThatLookAlikeDoNotStopAnOlderProgramFromOpeningTheMap` fails without the fix. `norDoTheyHideTheirEntryFromIt` is expected to fail.

**Cost.** None.
