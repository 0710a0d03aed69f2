# client-11: a receive that was cancelled as it fell overdue lost its message

**Status.** Fixed.

**Found by** review.

**How it showed.** `cancel` returned true, and the message went to a future that nobody had.

**Cause.** `CallFuture.overdue` switched to its second future whether or not the first had taken the exception.

**Fix.** It switches only if it has.

**Tests.** `EndingCallsTest.t2ACallThatIsCancelled...`. On real processes its script showed the bug on the old code, and not in one run on the new.

**Cost.** None.
