# two-sponsors: one snapshot went on with two sponsors, and a confirmed write was lost

**Status.** Fixed.

**Found by** an independent check, before R11 was released. `two-sponsors-of-five` is the same bug in a directory of five.

**How it showed.** B stopped with A as its sponsor, and A stopped with C. A became a member again while B was away. C and B recovered without A, and confirmed a write. B was then put back to a snapshot, A restarted gracefully, and those two recovered without C and without the write.

**Cause.** A had handed B's part on to C, in memory. B's pledge named A's node, and counted beside whichever identity was proven there. So B had two sponsors.

**Fix.** A sponsor's part is no longer handed on, since pledges do what that was for. A pledge also names its sponsor's identity, and counts only while that is named, or its process has stayed. [pledges.md](../pledges.md) has the new argument. Dropping vouchers at a vote was not tried, since the case of five has no vote in between.

That alone failed 4 of the 12 seeds of `ZoneOutageTest.whileAZoneIsDownBothOtherNodesOfAShardCanBeStopped`. The directory's leader stopped just after a farewell had taken its majority. It handed over all the same, and the new term voided the pledges. Such a leader no longer hands over.

**Tests.** Both tests of `OneSponsorTest` fail without the fix, one with two pasts and one with two leaders in a term. The test and the two planted bugs that were about handing on went with it.

**Cost.** After overlapping stops beside a dead zone, a group of five relies on pledges, and so waits for the zone if a term was raised in between. A pledge lapses once its sponsor has restarted and been taken back. In protocol 10, a farewell has one field less, and a pledge eight bytes more.
