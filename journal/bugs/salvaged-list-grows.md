# salvaged-list-grows: after a salvage, a list's `size` can be larger than it ever was

**Status.** Fixed.

**Found by** an independent check on real processes, with a control.

**Cause.** `ListPages.goesOnAfterLost`, new in `62524ad7`, takes any later link as proof that a lost page was full. A transaction links pages before it commits. A list of 3,000 had the size 3,072.

**Fix.** A list is [repaired when it is opened](../salvaged-lists.md). Only a surviving page that has been used, or the header, shows how long it was.

**Tests.** `SalvagedListsTest.aPageThatWasLinkedAndNeverUsedMakesAListNoLonger`, and `ListAfterSalvageTest` with real nodes and the real command.
