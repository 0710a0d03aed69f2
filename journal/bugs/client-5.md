# client-5: a transaction's message overtook an earlier send

**Status.** Fixed.

**Found by** review.

**How it showed.** One thread sent 1, then 2, which waited for room, and then 3 by a transaction. They arrived as 1, 3, 2.

**Cause.** Only plain sends went through `ChannelSender`. The simulator excused every message of a transaction from the order.

**Fix.** A commit that sends begins only when the program's earlier sends to its channels have ended, and later ones leave after it has begun. The simulator now checks that it passes none.

**Tests.** `LostMessagesTest.aTransactionsMessage...`, `ChannelsTest.aTransactionThatSends...` and `aLaterSend...`. On real processes its script showed the bug on the old code, and not in one run on the new.

**Cost.** Where one program mixes both kinds of send on a channel, each kind waited a round trip for the other. That stalled, and was changed: see [tester-calls-2](tester-calls-2.md).
