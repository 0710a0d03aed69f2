# slow-link-expires-program: no connection can be made over a round trip of a second

**Status.** Fixed.

**Found by** an independent check of the Java client, at `6d3f2db9`.

**How it shows.** With a round trip of 1 s and no loss, `connect` fails. With one of 2 s, a program that was connected expires, and what only it held is collected. With 0.6 s both work.

**Cause.** A dial is given up after 900 ms, a hello after 2 s, and a silent connection after 1 s. None of these grows after a failure.

**Fix.** To double the limits would slow the return from a partition, which they are for. So a slow dial still counts as failed, and the next begins. But a client keeps one such dial open beside the later ones, for up to 10 s, and takes whichever is welcomed first. A connection then waits two round trips for an answer, if that is over a second.

The hello alone is a bad measure of the round trip, since a node that was paused answers it late, and the connection would then be slow to notice a partition for the rest of its life. So the first frames after it are timed too, and the lesser counts. TCP's own handshake would not do, since a proxy answers it at once.

Nodes keep no patient dial. A node takes a later connection from a peer for the replacement of an earlier one, and Raft does not work over such a link anyway.

**Tests.** `EventLoopTest.aPeerWhoseWelcomeTakesSecondsToComeIsReached`, `andIsThenGivenAsLongForEachAnswer` and `unlessItsFirstAnswerShowsThatItWasOnlyPaused`.

On real processes, with the round trip raised to 2 s under a running program, it kept a lease of 20 s, its adds took 2.0 s, and a second program connected in 10 s.

**Cost.** One more socket for each node that a client can't reach. A dial has 10 s for its two round trips, or three with TLS.
