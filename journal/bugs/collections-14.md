# collections-14: a transaction could not read a set of its own new objects

**Status.** Fixed.

**Found by** review.

**How it showed.** `tx.get` threw `WrongTypeException`, for a map's keys too.

**Cause.** Reading hashed the handles, which have no hash until the commit.

**Fix.** Such a set or map is searched instead (`Hashed`).

**Tests.** Two in `CollectionCallsTest`.

**Cost.** None.
