# put-after-rejoin-escapes-commit: after a rejoin, a body that had not waited for its put committed the rest

**Status.** Fixed in 0.3.0. The same entry has async-call-after-rejoin-ignores-deadline.

**Found by** an independent check of the Java client, at `6d3f2db9`.

**How it showed.** An asynchronous body on the client's loop set a field, began a `putAsync`, and ended without waiting for it. That must throw and change nothing. As the first use of the map after a rejoin,
it committed the field without the put. And with the nodes paused, such a first call waited for the client's deadline of 8 s, where its scope had 200 ms.

**Cause.** A named collection is opened again after a rejoin, on a thread of its own if the caller is the loop. Until that ended, the attempt knew nothing of the call, and nothing timed it.

**Fix.** `LateCalls` tells the attempt of each such write, and has each caller wait for the opening only until its own deadline. Lists do the same for their pages.

**A wrong first try** had the commit wait for every late call. The put then failed with a `ClosedException`, which says that the map has been deleted.

**Tests.** `RejoinTest.aBodyThatEndsBeforeItsPutCommitsNothingAfterwardsEither` and `aCallOnTheLoopWaitsForItsCollectionToOpenNoLongerThanItsOwnDeadline`.

**Cost.** A timer for each call that waits for an opening.
