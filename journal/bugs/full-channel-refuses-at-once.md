# full-channel-refuses-at-once: a send was refused long before its deadline

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Eight threads of one program sent to a channel that was being drained. About one send in 60 threw `ChannelFullException`, after some 70 ms of its 5 s.

**Cause.** A send found the channel full, and a later one that was already on its way found room. The first could not go again without breaking the program's order.

**Fix.** That of [pipelined-beside-prepared](pipelined-beside-prepared.md): the shard turns down the later send too.

**Tests.** `MessagesTest.aSendThatFindsItsChannelFullIsNotOvertakenByThoseOnTheirWayBehindIt`.

**Cost.** As there.
