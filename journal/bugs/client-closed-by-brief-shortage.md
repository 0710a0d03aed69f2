# client-closed-by-brief-shortage: a moment's shortage of memory closed a client for good

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Other code held the JVM's direct memory while the program wrote large values. Long afterwards every call still threw `ClosedException`.

**Cause.** Any error on a loop ends the program, since its state may be half changed. The client joined again only after an expiry.

**Fix.** To the application a failed loop is an expiry. Old scopes throw `ExpiredException`, whose message has the error, and the client joins as a new program unless `neverRejoin` is set. The calls are failed while the loop's watchdog still runs, so that a callback that blocks can't hold up the rejoin.

The first attempt joined again at once, and that was wrong. The cluster had not fenced the old program, so one of its writes could have landed after the successor had read that it was missing. Now a new connection first says the old program's farewell, and the client joins only once the directory has agreed. For the same reason, a write that was in flight fails with a plain `DriftwoodException`, as before: `ExpiredException` promises that it can no longer take effect.

**Tests.** `FailedLoopTest.theClientJoinsAgainWhicheverLoopFails`.

**Cost.** None is known. This fix sent no farewell with `neverRejoin`, or if the client was closed first: see [write-lands-after-failed-loop-and-close](write-lands-after-failed-loop-and-close.md).
