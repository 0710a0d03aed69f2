# close-makes-read-unknown: a read-only transaction says that it may have taken effect after a close

**Status.** Open.

**Found by** an independent check.

**How it showed.** The body of a read-only transaction was still in `tx.await`, on a slow future of the program's own, 2 s after its client had closed. The transaction failed, and `mayHaveTakenEffect()` was true. Release c0f53b60 returns the value.

**Cause.** It is a regression of 943afed7, a partial fix of transaction-hangs-after-brief-oom. `Engine.lookAfter` fails whatever future is awaited, even the program's own, as a call that has been sent.

**Fix.** None was tried. One idea is to leave the program's own futures alone, but they must then be told from those that derive from a call. Another is to report any such failure before the commit as having had no effect.

**Tests.** `CloseDuringATransactionTest.aReadOnlyOneThatAwaitsTheProgramsOwnFutureIsNotUnknown` is expected to fail.

**Cost.** None.
