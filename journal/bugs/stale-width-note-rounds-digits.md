# stale-width-note-rounds-digits: after an upgrade, tools rounded a widened number

**Status.** Fixed. No release had it.

**Found by** an independent check of the heap's notes of widths.

**How it showed.** A `float` had been widened under 0.2.0. After `finish-upgrade`, a program with the narrow type declared first. Python and `import` then cut doubles to floats, an export dropped
elements of a set, `changes` missed a change, and `--widened` no longer took a `long`.

**Cause.** Any note was taken for proof that nobody had a wider type.

**Fix.** Only a component that was first declared with notes is rounded. For an older one, `widened` counts until a program notes a widening of its record. Nothing is compared or printed by its rounded look.

**Test.** `ClasslessValuesTest.aFloatThatMayHaveBeenWidenedUnnoticedKeepsItsDigits`.

**Cost.** For a record from before 0.3.0 that has no noted widening, `widened` still lifts every limit, and tools still store a `float` with a double's digits.
