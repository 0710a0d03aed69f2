# half-set-all: a transaction committed half of a `setAll` that had failed

**Status.** Fixed.

**Found by** review.

**How it showed.** A body caught the failure of a list's `setAll`, such as a refusal to make a later page or a closed handle, and went on. The
exception said that nothing had happened, but the commit had the elements before it.

**Cause.** In a transaction, `setAll` was one `set` after another. A map's writes already did all that can fail before their first change.

**Fix.** So does `setAll`: it first holds every element and makes every page. It was the only call of a collection that made several changes with a
failure possible between them.

**Tests.** `PartlyDoneTest.aBodyThatCatchesTheFailureOfSetAllCommitsNoneOfIt` fails without the fix.

**Cost.** One more handle for each element, until the transaction ends.
