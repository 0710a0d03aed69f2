# logged-unreadables-fill-channel: messages that were set aside kept a channel full

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A consumer only logged unreadable messages. Once eight had been sent to its channel for eight, every send threw `ChannelFullException`, while the channel read as empty.

**Cause.** Such messages [stay leased](unreadable-message-is-dropped.md), and a leased message had been made to keep its room.

**Fix.** That rule is undone, so [channel-outgrows-capacity](channel-outgrows-capacity.md) is open again.

**Tests.** `MessagesTest.aLeaseThatNobodyEndsHoldsUpNoSend`.

**Cost.** Messages that come back can take a channel past its capacity.
