# lost-middle-page-for-good: the elements of a list's lost middle page can't be overwritten, and a scan throws there

**Status.** Fixed.

**Found by** an independent check on real processes, with a control.

**Cause.** Only a last page is ever replaced.

**Fix.** A list is [repaired when it is opened](../salvaged-lists.md). The page is replaced by one whose fields hold the dead reference, before any program keeps the link. A scan still throws at an element that is lost, until that is set.

**Tests.** `SalvagedListsTest.theElementsOfALostMiddlePageAreLostUntilEachIsSet`, and `ListAfterSalvageTest` with real nodes and the real command.
