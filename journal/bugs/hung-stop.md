# hung-stop: a node whose disk hung did not end on SIGTERM

**Status.** Fixed.

**Found by** review.

**How it showed.** The process stayed for as long as the disk hung.

**Cause.** A stop waits for the disk's operations that are under way, and then writes the seal.

**Fix.** After 30 s the process exits with 70, and leaves no seal. It gives its last line of log 2 s, since that may go to the same disk; so does a node that has broken an invariant. The kernel may still hold a thread that is in such a write.

**Tests.** `RestoreTest.aNodeWhoseDiskHangsEndsWhenItIsToldToAndLeavesNoSeal` and `soDoesOneWhoseOutputHangs`. The second fails without the limit on the log.

**Cost.** None.
