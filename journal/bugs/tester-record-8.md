# tester-record-8: after an expiry, a channel's only consumer got later messages while an earlier one was held back

**Status.** Fixed.

**Found by** a tester, in the first fix of [stranded-messages](stranded-messages.md).

**How it showed.** An inherited message that pointed to an object came only out of `close`, and those behind it were received as if nothing
were missing.

**Cause.** The successor passed over what it could not give out.

**Fix.** As a rule the shard now has such a message, whole and in its place. If it was still in hand, the channel's next receive throws
`UnreturnedMessagesException`, with all that was inherited from that channel, in order.

**Tests.** `AbandonedReceivesTest.orToTheNextReceive...` fails without it.

**Cost.** A receive can throw that exception.
