# churn-past-the-limit: torture built more indexes on one map than a map may have

**Status.** Fixed.

**Found by** torture, seed 481001, at `00683a4f`.

**How it showed.** In `departures`, 5,936 builds of an index ended in "the limit of 64 indexes in a map's life has been reached", which torture counts against promise 9.

**Cause.** The check's own mistake. It builds and drops one index as fast as it can, and had never before got through 64 in a scene. The limit is documented, and dropped indexes count.

**Fix.** The load takes a new map after 64 tries. That error is still a violation if it comes. That the new load is as strict was checked independently.

**Tests.** `./driftwood torture --only departures`. No test fails at will, since it takes a machine that is fast enough.

**Cost.** None.
