# client-12: a transaction that only read said that it might have taken effect

**Status.** Fixed.

**Found by** review.

**How it showed.** Its program expired while its reads were being validated.

**Cause.** The validation is a write, and its flag was passed on.

**Fix.** `Committer` drops the flag if the transaction changes nothing.

**Tests.** `EndingCallsTest.r6...`.

**Cost.** None.
