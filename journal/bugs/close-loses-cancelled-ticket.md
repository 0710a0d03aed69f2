# close-loses-cancelled-ticket: a client closed before it had put a ticket back

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program cancelled a `redeem`, and closed its client. Up to 30 tickets of 30 were spent, with nobody holding their objects.

**Cause.** The fix for [late-redeem-loses-object](late-redeem-loses-object.md) puts the ticket back when the answer comes. A close waited only for acknowledgements and releases.

**Fix.** Within the same three seconds, it also waits for every redeem that is under way. One that is answered meanwhile fails with `ClosedException` and puts its ticket back, cancelled or not, since its handle would be void at once. One that has not left is not sent.

**Tests.** `RedeemsAtCloseTest`.

**Cost.** A close can take up to three seconds for a redeem. If the shard does not answer by then, or the program is killed, the ticket may still be spent, as it is for any program that dies while it redeems.
