# no-rejoin-after-thread-shortage: a client that expired while no thread could be started never joined again

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** It logged "Joining again" and nothing more. Long after the shortage, every call still threw `ExpiredException`.

**Cause.** `Thread.start` throws `OutOfMemoryError`, which went into a future that nobody read. The pause between tries needed a new thread too.

**Fix.** The old program's last thread stays until a successor has joined, and tries again each second after any failure. A loop whose thread can't be started frees its selector. Failures are logged outside the monitor that `scope()` needs. The check for a replaced cluster had the same narrow `catch`, on the loop.

**Tests.** `FailedLoopTest.theClientJoinsAgainAfterAShortageOfThreads`.

**Cost.** None.
