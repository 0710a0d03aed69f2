# widened-float-splits-index: one lambda gave two programs different keys once a float had been widened

**Status.** Open. It is fixed for an accessor, and for a lambda whose index this release added with the `float`.

**Found by** an independent check.

**How it showed.** Two programs indexed `p -> (double) p.weight()`, and the newer stored 0.1. The older read 0.10000000149011612. Each missed the entry if the other had indexed it, and could not remove it.

**Cause.** The same text is two functions of the stored bytes, since the older program rounds as it reads.

**Fix.** The header remembers which components were floats in the program that added the index. A program that has widened one also tries its function on the rounded value, and refuses the write if the keys differ. A program that reads a number rounded tries the float on its other side, and refuses likewise, in a build too. To refuse every lambda with other widths at `open` was the first proposal, but that stops indexes which never look at the number.

It stays open if the header lists no such float: the program with the `double` added the index, or an earlier release did. The newer program then writes freely, and the older one's search can miss those entries, unless its sample at `open` met one. Two more ways were weighed. To go by the registry's first declaration would forbid such a lambda for good, long after the last older program. To have the older program add its floats to the header makes `open` a write, and does not reach writers that are running.

**Tests.** `WidenedIndexTest.aLambdaThatWasBuiltOnFloatsTakesNoValueThatTheyWouldGiveOtherKeys`, `aLambdaIsNotBuiltFromRoundedValues` and `aFloatDeepInsideAValueCountsToo` fail without the fix. The case that first showed it passes on real processes. `aLambdaThatRemembersNoFloatsHidesNothingFromAProgramThatHasThem` is expected to fail.

**Cost.** An index's line in the header may read `from ?Parcel.weight` where it read `from ?`. The last release takes both for a component that it lacks. The function is called twice for a value with such a number.
