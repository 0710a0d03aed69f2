# dead-consumer-keeps-room: a killed consumer's leases kept a channel full

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A consumer that used `scope.receive` was killed under load. Its channels, each for one message, then took no send for the 90 s that they were watched, though another consumer was waiting.

**Cause.** A plain receive's lease lasts until its program expires, and a leased message had been made to keep its room.

**Fix.** That rule is undone, so [channel-outgrows-capacity](channel-outgrows-capacity.md) is open again.

**Tests.** `MessagesTest.aLeaseThatNobodyEndsHoldsUpNoSend`.

**Cost.** Messages that come back can take a channel past its capacity.
