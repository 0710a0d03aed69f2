# receive-past-deadline: receives ended 50 ms late

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** With the nodes paused and a deadline of 1,000 ms, receives and leases took 1,050 ms.

**Cause.** A receive waited 50 ms for its request's own refusal, which says why. A request that has been sent gets none.

**Fix.** It ends at its deadline, and asks the session for the reason.

**Tests.** `ReceivesTest.oneWhoseRequestHasLeftEndsAtItsDeadline`.

**Cost.** None.
