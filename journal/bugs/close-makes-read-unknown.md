# close-makes-read-unknown: a read-only transaction says that it may have taken effect after a close

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** The body of a read-only transaction was still in `tx.await`, on a slow future of the program's own, 2 s after its client had closed. The transaction failed, and `mayHaveTakenEffect()` was true. Release c0f53b60 returns the value.

**Cause.** It is a regression of 943afed7, a partial fix of transaction-hangs-after-brief-oom. `Engine.lookAfter` fails whatever future is awaited, even the program's own, as a call that has been sent.

**Fix.** A wait in a transaction's body still ends 2 s after the close, or after its loop has failed. But it leaves the future as it is, and its exception says that nothing has taken effect, since the commit has not begun (`Engine.awaitInBody`). To go on waiting for the program's own futures was weighed. They can't be told from those that derive from a call, whose end may have been lost.

`Driftwood.await` is as it was. It is only for futures that are made of the client's calls, and those may be writes.

**Tests.** In `CloseDuringATransactionTest`, `aReadOnlyOneThatAwaitsTheProgramsOwnFutureIsNotUnknown` and `thatFutureIsLeftAsItWasAndAnInterruptIsKept`.

**Cost.** Such a transaction gets a `ClosedException`, where release c0f53b60 waited and returned its value.
