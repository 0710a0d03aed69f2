# write-lands-after-failed-loop-and-close: a write of a failed loop can land after `close` has returned

**Status.** Open.

**Found by** an independent check.

**How it showed.** An add was held up in the network, and the client's loop failed for want of direct memory. The program closed the client. A new client read 0 and repeated the add, and then the old add landed too.

**Cause.** Only the search for a successor said the farewell of a program whose loop had failed. A client that was closed first, or had `neverRejoin`, never left.

**Fix.** The last program's farewell is now said in those cases too, on a new connection, and `close` waits for it for up to three seconds. That is enough if the shortage has passed, or if the loop failed of something else.

What is still open: the new connection needs a thread and direct memory. If the shortage lasts through the close, the farewell fails, the client logs that the program could not leave, and `close` returns. The program that first showed the bug holds all direct memory until then, so it still shows it. To try for ever would hang such a program. To wait for the length of the lease proves nothing, since only the directory's clock ends it. A thread and buffers that are set aside for the farewell have not been tried.

**Tests.** `FailedLoopTest.itsProgramHasLeftWhenCloseReturns`. `itsProgramHasLeftEvenIfTheShortageOutlastsTheClose` shows what is open.

**Cost.** After a failed loop, `close` can take three seconds, as any other can.
