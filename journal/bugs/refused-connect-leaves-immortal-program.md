# refused-connect-leaves-immortal-program: a connect that was refused can leave a program in the cluster

**Status.** Fixed, once the cluster is on protocol 12.

**Found by** an independent check of the Java client, at `6d3f2db9`.

**How it shows.** The directory loses its majority just as a program with `neverExpire` joins, for 3 s longer than `connectTimeout`. `connect` throws `RefusedException`. The join then commits, and no cycle completes until an operator evicts a
program that nobody ever had. With a lease, it lasts for that long.

**Cause.** The join is logged with the whole lease. A client that has given up waits only 3 s for the answer, which it needs in order to leave.

**Fix.** A program that wants the default lease, or over 30 s, joins with 30 s. Once it has the answer it sends `CONFIRM_JOIN`, and the directory logs its own lease (`SetLease`). So what a refused connect leaves is gone after 30 s.

The second step has the first one's problem, since it too may be logged after the client has given up. No further step would help, as with the two generals. So the client decides: a connect that has sent `CONFIRM_JOIN` is never refused. If no answer has come by its timeout, it returns a client like one that was cut off just after it connected. That refuses every request until its lease is known to be logged, so the short lease can cost it no object.

Three other ways were weighed:

- To have the client wait for longer would not help a process that then exits.
- The coordinator could expire a program that it has never heard from, with no new record. But its successor can't know that, and this bug takes a failover.
- To return from `connect` at the first answer saves a round trip. But a `neverExpire` program that was paused just then would lose its objects.

**Tests.** `AbandonedJoinTest.norDoesOneThatIsCutOffBeforeItHasHeardThatItJoined`, and `oneThatHasAskedForItsLeaseConnectsAndMakesNoRequestUntilItHasThat`. The planted bug is `join-with-whole-lease`.

**Cost.** Two messages and a record in protocol 12. A connect takes one more round trip and one more commit of the directory. A program that loses the directory in the middle of its connect, for over 30 s, expires and joins again whatever lease it asked for.
