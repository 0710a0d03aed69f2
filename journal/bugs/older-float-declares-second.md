# older-float-declares-second: an older program with a float can't start where a double was declared first

**Status.** Open.

**Found by** reasoning about the fix of [narrowing-later-version-admitted](narrowing-later-version-admitted.md).

**How it showed.** The version that had widened a `float` was the first to declare in a heap. The older version's `Schema.declare` then threw, as in the last release.

**Cause.** It declares exactly what a later version that narrows the number would, and that one must be refused.

**Fix.** None is possible while a declaration does not say which version it is. To admit both was tried, and let a total lose digits. A refusal at the start is the lesser harm.

**Tests.** `VersionOrderTest.soDoesOneThatHasAFloatForADouble` is expected to fail.

**Cost.** None.
