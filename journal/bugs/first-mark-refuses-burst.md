# first-mark-refuses-burst: a burst of writes to different keys conflicts over one mark in the map's header

**Status.** Fixed, by [removing lambdas](../indexes-are-data.md). There are no marks. `IndexesRunNoCodeTest.writesOfSuchSetsToDifferentKeysNeitherConflictNorTouchTheHeader` shows that.

The rest is the record up to `d0293a16`, whose code and tests for lambdas are gone. Its status then: Open.

**Found by** an independent check.

**How it showed.** One version of a program made 2,000 `putAsync` calls on different keys of a new map, and 240 to 1,032 were refused in a fresh JVM. Each value had a set of records with the same first component, and a lambda indexed the set's size. In another run, all went through in three seconds. Nothing is lost.

**Cause.** Since [lookalikes-hide-entry](lookalikes-hide-entry.md), such a value needs a mark, even if no older program exists. Every write that begins before the first has committed reads and writes the header, so they conflict and run again. The last release wrote no marks.

**What is left to try.** Write the mark in a transaction of its own, for which the program's other writes wait. A write that never commits would then stop older programs' searches too. To drop the marks would bring back wrong answers.

**Tests.** `HeaderMarksTest.norDoThoseThatNeedTheSameMark` shows the conflict, and is expected to fail.
