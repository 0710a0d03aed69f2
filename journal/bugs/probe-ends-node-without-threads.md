# probe-ends-node-without-threads: a health check ended a node that could start no thread

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** It was found by reading.

**Cause.** `PageServer` starts a thread for a connection, and did not catch the `OutOfMemoryError` that says there is none. An uncaught error ends a node.

**Fix.** That connection is dropped. The pool that reloads credentials and does the arithmetic of TLS had the same mistake, on the loop. Its task now waits in the queue until there is a thread.

**Tests.** `PageServerTest.aProbeForWhichNoThreadCanBeStartedIsOnlyDropped`. The other pool has no test.

**Cost.** None.
