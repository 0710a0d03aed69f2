# collections-16: calls on collections overran their deadlines

**Status.** Fixed.

**Found by** review.

**How it showed.** Calls with a deadline of 100 ms took 5 s and 10 s in an outage.

**Cause.** Finding a list's page or size, opening again after an expiry, and reading a map's indexes each opened a scope with the client's deadline.

**Fix.** They take the caller's, from `Parts.scopeFor`.

**Tests.** `CollectionCallsTest.aListKeepsToItsScopesDeadline`, and `StaleMapTest.theFirstCallAfterARejoinKeepsItsDeadline`.

**Cost.** None.
