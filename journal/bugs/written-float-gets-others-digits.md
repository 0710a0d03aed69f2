# written-float-gets-others-digits: a number that an older program wrote was given another key's digits

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A widened map held 0.99999999999 under one key. An older program changed that, and set another key to 1 in the same write. That key then held 0.99999999999.

**Cause.** The first fix of [rekeyed-float-loses-digits](rekeyed-float-loses-digits.md) took it for a move. A move and a new number are the very same write, so either guess is sometimes wrong.

**Fix.** The write throws `WrongTypeException`, if the number that left has digits which the writer does not read.

**Tests.** `OlderViewsTest.aNumberThatMayHaveMovedToAnotherKeyNeitherLosesNorGainsDigits` fails without the fix. The case that first showed it passes on real processes.

**Cost.** The last release took such a write, and rounded. Now it takes two writes, or the newer program.
