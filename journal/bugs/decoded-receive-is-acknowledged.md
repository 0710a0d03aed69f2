# decoded-receive-is-acknowledged: a commit acknowledged a message that its body had read, though a later stage was skipped

**Status.** No bug in the system.

**Found by** an independent check.

**How it showed.** A body decoded its message in a `thenApply`, and combined that with another future to do the work. The other future failed or timed out, the body turned that into a normal result, and the commit acknowledged the message.

**Cause.** The body's own function had the message and read it, and the body then chose to commit. That is what promise 10 describes. A blocking body that calls `tx.receive`, and then catches the failure of its work, gets the same.

**Fix.** None is possible without refusing right programs. Move the work into the `thenApply`, and let the skipped stage only log something. The client then sees the same stages end in the same way, and that body must commit. Whether the body has written anything does not tell them apart, since it may rightly drop a message, or have written before it was cut short. In [foreign-stage-is-acknowledged](foreign-stage-is-acknowledged.md), by contrast, no code of the body's had the message. The manual now says where the line is. The check's script still reports a fault.

**Tests.** `UnseenMessagesTest.aBodyThatHasReadItsMessageMayRecoverFromALaterFailure` keeps the behaviour.

**Cost.** None.
