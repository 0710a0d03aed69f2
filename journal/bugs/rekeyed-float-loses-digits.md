# rekeyed-float-loses-digits: an older program rounded a number by moving it to another key

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A `Map<String, Float>` had been widened. An older program moved a value to another key, and 16777217.25 became 16777218. The last release does the same.

**Cause.** A map's value was merged only with the one that had its key.

**Fix.** If a number has left its key, and another key is given its rounding, that key gets its digits. That covers two keys that swap values too. If two different numbers could be meant, the write throws `WrongTypeException`. To refuse every such move would have stopped programs that work today.

**Tests.** `OlderViewsTest.aNumberThatIsMovedToAnotherKeyKeepsItsDigits` and `theWriteIsRefusedIfEitherOfTwoMayHaveMoved` fail without the fix.

**Cost.** A new number that only happens to equal a dropped one's rounding gets its digits, as in a list. A number that moves to another component or map is still stored as the program read it.
