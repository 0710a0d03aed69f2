# lookalikes-skip-checks: an index's checks passed over values with lookalikes, so searches missed them

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A value had a set whose elements looked alike to a program, and which no index looked at. `open` accepted a changed function, and a search missed the entry. So did one by a version with a mixture of seven floats.

**Cause.** The first fix of [lookalikes-hide-entry](lookalikes-hide-entry.md) skipped such values, so that the map would open.

**Fix.** Their keys are looked up like any others. If one is missing, the map still opens, but that program's searches of the index throw `WrongTypeException`.

**Tests.** `OlderViewsTest.lookalikesDoNotHideThatAFunctionHasChanged` fails without the fix. The case that first showed it passes on real processes.

**Cost.** Those searches throw until the program opens the map again, even if the entry has gone.
