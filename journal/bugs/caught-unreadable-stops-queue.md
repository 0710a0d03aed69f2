# caught-unreadable-stops-queue: a worker that caught an unreadable message never got past it

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A transaction's body caught `UnreadableMessageException` and returned, as the last release's Javadoc allows. The worker made up to 1,950 transactions in 6 s, and did none of the five jobs behind the message. A `taken()` after the commit threw, and one of the exception's public constructors had gone.

**Cause.** Since [refused-receive-is-acknowledged](refused-receive-is-acknowledged.md), the commit does not acknowledge such a message. It was released at once, to the front of its queue.

**Fix.** It is set aside until the transaction's deadline, as a plain receive's is, and `taken()` acknowledges it until then. To have the commit acknowledge it again was rejected, since a body that only logs would lose a newer program's messages. Both public constructors are as they were. [Some consumers were still held up](unreadables-hold-up-slow-consumer.md).

**Tests.** `JobsTest.aBodyThatOnlyCatchesTheExceptionGoesOnAndLeavesTheMessage` and `itsCallerMayStillTakeTheMessage`. They replace one which asserted that the message went back at once.

**Cost.** A newer program waits up to one deadline for the message.
