# range-bound-widens: a second upper bound widened a range

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** `Range.startingWith("Mac").andBelow("Z")` gave "Mad".

**Cause.** `andBelow` and `andAtMost` replaced the upper bound.

**Fix.** They keep the lower of the two.

**Tests.** `PrefixRangesTest.aFurtherBoundNeverWidensARange` fails without the fix.

**Cost.** A program that raised a bound in this way must make a new range.
