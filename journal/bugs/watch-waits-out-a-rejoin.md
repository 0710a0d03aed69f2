# watch-waits-out-a-rejoin: `next` waited a whole deadline for a rejoin, whatever its timeout

**Status.** Fixed in 0.3.0.

**Found by** an independent check, as a lead.

**How it showed.** Beside evictions, `next` with a timeout of 1 s took up to 4.3 s, with a deadline of 3 s.

**Cause.** From reading the code: the wait for a rejoin had the client's deadline, and the read after it had another.

**Fix.** The wait for a rejoin ends with the timeout. A read that has begun by then still has its deadline, as `next` says, so 4 s would still be in order there.

**Test.** `WatchTest.theWaitForARejoinCountsAgainstItsTimeout`.

**Cost.** None.
