# embedded-stuck-after-close: a client that was closed in one test's outage failed the next test

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A test killed two nodes and closed its client. The next test's `awaitCollection` waited for a minute, and failed with no reason given.

**Cause.** A closing client gives up its farewell after 3 s. The cluster then keeps the program for the whole of its lease, and completes no full cycle. That is a notice in the status, and the error showed only problems.

**Fix.** `awaitSettled` and `awaitCollection` evict the clients of `connect` that have closed and are still listed. The error shows the notices too. The cluster does not know of a client that was made from its `options()`, so a test must pass such a one to `expire`.

**Tests.** `EmbeddedClusterTest.aClientThatWasClosedDuringAnOutageHoldsUpNoCollection`.

**Cost.** One more request for the status in each of the two calls.
