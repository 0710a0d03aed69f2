# unreadables-use-up-leases: unreadable messages of one channel stopped receives from another

**Status.** Fixed. It was in no release.

**Found by** an independent check.

**How it showed.** An older consumer only logged 20,000 messages that it could not read. Its receives from another channel of that shard were then refused.

**Cause.** Each such message [stays leased](unreadable-message-is-dropped.md), and they took all 16,384 leases that a program may have on a shard.

**Fix.** A channel may set aside half of the leases that the shard's other channels have left. The program then leases no more from it, until some are taken or go back.

To give back the oldest was rejected. It would come first again, so the consumer would spin and get no further, and `taken()` could fail sooner than the manual says. No rule gets a consumer past any number of them: leases are bounded, and a message without one must [come first](unreadable-message-loses-its-place.md).

**Tests.** `UnseenMessagesTest.oneChannelsUnreadableMessagesLeaveHalfOfTheLeasesToOthers` fails without the fix.

**Cost.** A consumer that only logs is refused on that channel from 8,192 such messages on. Eight such programs can still take all of a shard's 65,536 leases.
