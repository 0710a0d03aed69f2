# slow-link-expires-program: no connection can be made over a round trip of a second

**Status.** Open.

**Found by** an independent check of the Java client, at `6d3f2db9`.

**How it shows.** With a round trip of 1 s and no loss, `connect` fails. With one of 2 s, a program that was connected expires, and what only it held is collected. With 0.6 s both work.

**Cause.** A dial is given up after 900 ms, a hello after 2 s, and a silent connection after 1 s. None of these grows after a failure.

**What is left to try.** No fix has been tried. To double them would slow the return from a partition, which these limits are for. So keep one patient dial open beside the quick ones, and let a connection's patience follow how long its handshake took.

**Test.** `EventLoopTest.aPeerWhoseWelcomeTakesSecondsToComeIsReached` is expected to fail.
