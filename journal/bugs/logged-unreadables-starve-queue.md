# logged-unreadables-starve-queue: unreadable messages came back faster than a consumer got through them

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A consumer that only logged had 3,000 unreadable messages ahead of a good one, which had not come after 7,000 exceptions.

**Cause.** Each [went back to the front](unreadable-message-is-dropped.md) after five seconds, so the consumer never got more than five seconds into the queue.

**Fix.** A plain receive sets a message aside for a minute at its second attempt, and for ten minutes after that. To hold them all for as long as more keep coming was rejected, since a steady trickle would hide them from newer programs for good. [Some consumers were still held up](unreadables-hold-up-slow-consumer.md).

**Tests.** `UnseenMessagesTest.oneThatHasComeBackIsSetAsideForLonger`.

**Cost.** A newer program can wait ten minutes for such a message, unless the older one closes.
