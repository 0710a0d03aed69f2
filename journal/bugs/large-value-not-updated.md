# large-value-not-updated: update and load could not replace a mutable value of 1.7 MB

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** `put` replaced such a value, but `update` outside a transaction and `load` were over the limit of a request. The last release does the same.

**Cause.** The fix of [large-value-not-replaced](large-value-not-replaced.md) was only in the path of `put`.

**Fix.** Both try once more when they are refused for their size, with the new object allocated in a request of its own. In a caller's transaction the documented limit still applies.

**Tests.** `LargestValuesTest.aLargeMutableValueIsUpdated` and `aLargeMutableValueIsReplacedByALoad` fail without the fix. The case that first showed it passes on real processes.

**Cost.** Such a call reads the old value twice, and `update` calls its function twice.
