# unreadable-message-loses-its-place: a message whose lease had ended was moved behind later ones

**Status.** Fixed. It was in no release.

**Found by** comparing guarantee 10 with the last release's, which says that an ended lease redelivers its message first.

**How it showed.** A program could not read a message, and left it. When the lease had ended, its next receive got the message behind, even if it now asked for the right type. Every other consumer then got the first message last.

**Cause.** The fix of [unreadables-hold-up-slow-consumer](unreadables-hold-up-slow-consumer.md) moved such a message to the back, and the guarantee was given a limit to match.

**Fix.** `REQUEUE` is gone from the protocol, so cells never change places. A consumer gets past a message only while it has the lease.

A plain receive's lease has no time of its own, so it can last as long as that takes. If a program meets the same message again, and has not found the channel empty meanwhile, it keeps it for twice the time since the first meeting (`UnreadMessages`). Those times grow without bound, so they come to outlast any consumer's pause, and the passing of any number of such messages up to the 65,536 that it remembers.

A transaction's lease must end about a deadline after a death, and can't be renewed. Its message must stay in the channel, and come first once the lease has ended. So a worker that never takes the message, and runs less often than its deadline, has to get it every time. The last release's Javadoc says so: "send the message elsewhere, or it stays at the head of its channel".

Two other ways were rejected without being built. To lease the message again in silence, and give the call the next, keeps the queue's order, but that call still sees an ended lease passed. To double the time with each attempt would hide a message from newer programs for days, though its consumer was keeping up.

**Tests.** `UnseenMessagesTest.anUnreadableOneWhoseLeaseHasEndedComesFirstForItsOwnProgramToo`, `aConsumerThatReceivesOnceAnHourGetsPastIt` and `JobsTest.onceItsLeaseHasEndedItIsAtTheHeadOfItsChannelAgain` fail without the fix. They replace the tests of `REQUEUE`, and one which asserted that a slow worker's transaction passed an ended lease.

**Cost.** That worker must call `taken()`. A consumer that never catches up can keep a message from newer programs for over ten minutes, until it closes.
