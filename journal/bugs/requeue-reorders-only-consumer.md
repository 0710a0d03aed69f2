# requeue-reorders-only-consumer: a consumer that stopped at an unreadable message left the queue out of order

**Status.** Fixed. It was in no release.

**Found by** an independent check.

**How it showed.** A channel's only consumer met a message that it could not read, and closed. Its newer successor got 2, 3, 4, 1.

**Cause.** The fix for [unreadables-hold-up-slow-consumer](unreadables-hold-up-slow-consumer.md) moved such a message to the back whenever its lease ended, though nothing might have passed it.

**Fix.** It is released to its place, and the program remembers it. Only if a later call of that program leases it is it moved to the back, and the call gets the next. To release it only at a close was rejected, since a consumer can stop and stay connected. To move it only if another message had passed it was rejected, since a slow consumer would be held up again.

That [still broke guarantee 10](unreadable-message-loses-its-place.md), so no message is moved any more.

**Tests.** `UnseenMessagesTest.anUnreadableOneWhoseLeaseHasEndedComesFirstForItsOwnProgramToo`.

**Cost.** A worker that is a new process for each receive gets the same message until it takes it: nothing tells it from the successor of one that has stopped.
