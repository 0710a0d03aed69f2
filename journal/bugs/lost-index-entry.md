# lost-index-entry: after a loss, a write blamed an index's function for an entry that the recovery had lost

**Status.** Fixed.

**Found by** a tester.

**How it showed.** A forced recovery had undone an index's part of a write, and not the map's. Each later write to that key threw a `DeclarationException`, which said
to drop the index if its function had been changed. The manual promises a `DamagedException`.

**Cause.** The two look the same to the write, and only the first was thought of.

**Fix.** Once a cluster has had a loss, it is a `DamagedException` that names both causes, and says to drop the index and build it anew.

**Tests.** `DamagedMapTest.anIndexThatLostAnEntryIsNotBlamedOnItsFunctionAlone` fails without the fix, and also takes that advice.

**Cost.** In such a cluster, a function that has been changed gets that exception too.
