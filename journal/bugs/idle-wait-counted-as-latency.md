# idle-wait-counted-as-latency: the metrics counted a wait for a message as a transaction's time

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A worker waited 6 s in `tx.receive`, and the listener was told of a transaction of over 6 s.

**Cause.** The whole run was timed.

**Fix.** The time for which any of its receives was waiting is taken off. The time that is left out of the deadline would not do, since that is only the wait for the first message.

**Tests.** `ReceivesTest.norIsItInTheTimeThatTheListenerIsTold`.

**Cost.** None.
