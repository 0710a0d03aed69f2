# stale-mixed-list-moves-data-back: a stale list moves newer data back, if the older program made one of its lookalikes

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** An older program appended a leg that looked like the one which was there, and read the route. A newer one moved a hold, which the older lacks, from the first leg to the second, and left null in the first. The older one put back what it had read. That was stored, and the hold was on the first leg again. With two legs that the newer program had written, the put is refused. The last release loses it too.

**Cause.** An element that was stored with no added components has no `Origin`, and so no `readAt`. `Entries.hasStaleOrder` skips it, and sees only one lookalike. `findStale` skips it too, and it loses nothing by itself, since it is paired with the element that has null.

**Fix.** An element that was read with no newer data, and is paired with one that has some now, counts among the lookalikes. Its place in the reading is not known, so their order may not change.
The first attempt counted elements that the program had made too. `OlderWritersTest.elementsThatLookAlikeEachKeepTheirOwnAddedFields` showed that this refused what 0.2.0 allows.

**Tests.** `PutBackTest.aLookalikeThatWasReadWithNoNewerDataHasItsPlaceToo` fails without it.

**Cost.** A stale list of such lookalikes is refused even if the program itself has reordered them.
