# taken-after-throw-takes-nothing: `taken()` returned a message that was back in its channel

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A body let `UnreadableMessageException` escape. Its caller took the message five times, and it was still in its channel.

**Cause.** Only a body that returned was marked as over.

**Fix.** One that throws is too, so `taken()` throws `LeaseEndedException`, as its Javadoc says.

**Test.** `JobsTest.aMessageWhoseExceptionHasEscapedTheBodyCanNoLongerBeTaken`.

**Cost.** A caller that only looked at such a message must now catch the exception inside the body.
