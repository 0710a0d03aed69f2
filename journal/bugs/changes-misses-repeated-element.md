# changes-misses-repeated-element: a set of one array was taken for a set of two

**Status.** Fixed. No release had it.

**Found by** an independent check of the one equality.

**How it showed.** A set may hold two arrays with the same contents. When it went from one to two, `changes` did not visit the key, and `expect` passed.

**Cause.** Sets matched if each element had a match on the other side, with no counting.

**Fix.** Elements that hold an array are paired one to one.

**Test.** `ClasslessValuesTest.equalArraysInASetAreCounted`.

**Cost.** None.
