# collections-18: the registry of types could be removed like any root

**Status.** Fixed.

**Found by** review.

**How it showed.** A program removed every root that was listed. The next one numbered the types afresh, and read an `Invoice` as a `Refund`.

**Cause.** `driftwood/types` was an ordinary root, and its absence means a new heap.

**Fix.** Every call that sets or removes a root refuses that name, in transactions too. `Schema.declare` has a call of its own. The root is still listed, since whatever counts the live objects has to start from it.

**Tests.** `ChangedTypesTest.removingEveryRootDoesNotTurnOneTypeIntoAnother` and `noCallSetsOrRemovesTheRootOfTheTypes`. `LimitsTest` fills the registry by the new call. The reproduction on node processes exited with 1 before the fix, and three times with 0 after it.

**Cost.** None.
