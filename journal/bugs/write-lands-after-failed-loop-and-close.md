# write-lands-after-failed-loop-and-close: a write of a failed loop could land after `close` had returned

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** An add was held up in the network, and the client's loop failed for want of direct memory. The program closed the client. A new client read 0 and repeated the add, and then the old add landed too.

**Cause.** Only the search for a successor said the farewell of a program whose loop had failed. A client that was closed first, or had `neverRejoin`, never left.

**Fix.** The last program's farewell is now said in those cases too, and `close` waits for it for up to three seconds. The first fix opened a new connection for that, with threads of its own and so a new pool of buffers. It failed whenever the shortage outlasted the close. `StandIn` now takes its turns on the failed loop's own last thread, where it starts no other, and reuses the buffers that the loop has given back. To try for ever would hang a program that frees its memory only after the close. To wait for the length of the lease proves nothing, since only the directory's clock ends it.

**Test.** `FailedLoopTest.itsProgramHasLeftWhenCloseReturns` and `itsProgramHasLeftEvenIfTheShortageOutlastsTheClose`.

**Cost.** After a failed loop, `close` can take six seconds if the directory is out of reach. As after any close that cannot reach it, the program then stays until it expires.
