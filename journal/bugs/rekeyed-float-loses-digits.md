# rekeyed-float-loses-digits: an older program rounded a number by moving it to another key

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A `Map<String, Float>` had been widened. An older program moved a value to another key, and 16777217.25 became 16777218. The last release does the same.

**Cause.** A map's value was merged only with the one that had its key.

**Fix.** If a number has left its key, and another key is given its rounding, the write throws `WrongTypeException`. That covers two keys that swap values too. At first that key was given the digits, so as not to stop programs that work today, but [that changed new numbers](written-float-gets-others-digits.md).

**Tests.** `OlderViewsTest.aNumberThatMayHaveMovedToAnotherKeyNeitherLosesNorGainsDigits` and `theWriteIsRefusedIfEitherOfTwoMayHaveMoved` fail without the fix.

**Cost.** An older program can't move such a number in one write. A number that moves to another component or map is still stored as the program read it.
