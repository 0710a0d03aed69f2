# taken-after-failed-commit-loses-message: an unreadable message was lost if it was taken after its commit had failed

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A body caught `UnreadableMessageException` and returned. The commit was refused. Then `taken()` acknowledged the message, and `asDraft()` threw `ClosedException`.

**Cause.** The message's handles were the attempt's, which end with the scope or with a failure.

**Fix.** They now belong to the holder of the lease that was set aside, by the same code as after a plain receive.

**Test.** `JobsTest.aMessageThatIsTakenAfterItsCommitHasFailedAndItsScopeHasClosedCanBePassedOn`.

**Cost.** None.
