# open-fills-java-heap: open held too many large values at once

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program with 128 MB ran out of memory as it opened a map of 200 values of 1 MB with a lambda's index. The last release opened it.

**Cause.** `IndexCheck` held a whole leaf's values and their decoded copies, and its scan read more leaves ahead with theirs.

**Fix.** The scans read only keys. At most 16 values are asked for at once, and one is decoded at a time.

**Tests.** `IndexCheckTest.openHoldsOnlyAFewLargeValuesAtOnce` fails without the fix. The case that first showed it passes on real processes.

**Cost.** Each value is a request of its own, where a leaf's came together. But it is read once, and not twice.
