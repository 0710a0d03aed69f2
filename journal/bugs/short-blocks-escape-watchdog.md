# short-blocks-escape-watchdog: callbacks of 250 ms made other calls miss their deadlines

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** One chain of reads made a socket call of 250 ms in each callback, and another thread's transaction of 30 reads was refused after 5 s. A burst of very short callbacks kept the program silent for seconds.

**Cause.** The watchdog forgot its strikes with each turn. And a turn ran all its callbacks, however many, before it sent anything.

**Fix.** A look that finds the loop in slow callbacks adds a strike, and any other takes one away. So they add up across turns while they have most of the loop's time. A turn's callbacks get 0.2 s, and the rest wait for the next turn. To count quick callbacks as strikes was rejected, since a busy program would lose their order.

**Tests.** `BlockedLoopTest.callbacksThatBlockForAMomentInOneTurnAfterAnotherLeaveTheLoop` and `theLeaseIsRenewedDuringAGreatManyQuickCallbacks`.

**Cost.** A reading of the clock for each turn that has callbacks, and for each 64 of them. Callbacks that compute for over a millisecond each, and take most of the loop's time, are taken for blocked, and may then overlap.
