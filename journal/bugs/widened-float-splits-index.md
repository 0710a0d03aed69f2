# widened-float-splits-index: one lambda gave two programs different keys once a float had been widened

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Two programs indexed `p -> (double) p.weight()`, and the newer stored 0.1. The older read 0.10000000149011612. Each missed the entry if the other had indexed it, and could not remove it.

**Cause.** The same text is two functions of the stored bytes, since the older program rounds as it reads.

**Fix.** The header remembers which components were floats in the program that added the index. A program that has widened one also tries its function on the rounded value, and refuses the write if the keys differ. A program that reads a number rounded tries the float on its other side, and refuses likewise, in a build too. To refuse every lambda with other widths at `open` was the first proposal, but that stops indexes which never look at the number.

That left the case in which the header lists no such float: the program with the `double` added the index, or an earlier release did. Two more ways were weighed. To go by the registry's first declaration would forbid such a lambda for good, long after the last older program. To have the older program add its floats to the header makes `open` a write, and does not reach writers that are running.

So the newer program goes on writing. The registry tells it which of its doubles were floats. The first value whose keys depend on the rounding of those marks the header, in the same transaction (`RoundingMarks`). A program with such a float reads the mark at each search, and throws `WrongTypeException`.
Entries that were there before it opened the map are [all checked then](changed-index-misses-entries.md). A build [marks too](two-widened-floats-hide-entry.md). A writer or builder that still has the last release's client leaves no mark.

**Tests.** `WidenedIndexTest.aLambdaThatWasBuiltOnFloatsTakesNoValueThatTheyWouldGiveOtherKeys`, `aLambdaIsNotBuiltFromRoundedValues` and `aFloatDeepInsideAValueCountsToo` fail without the fix. The case that first showed it passes on real processes. `aLambdaThatRemembersNoFloatsHidesNothingFromAProgramThatHasThem` and `aWriteThatWasNeverCommittedMarksNothingAndTheNextStillDoes` fail without the marks.

**Cost.** An index's line in the header may read `from ?Parcel.weight` or `from ?!Parcel.weight` where it read `from ?`. The last release takes each for a component that it lacks. The function is called twice for a value with such a number. A search by a program with a float that the header does not list reads one more field.
