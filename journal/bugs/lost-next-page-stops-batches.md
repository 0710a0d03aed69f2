# lost-next-page-stops-batches: if a salvage loses an empty page past a list's end, transactions that append across it throw `LostException`

**Status.** Fixed.

**Found by** an independent check on real processes, with a control.

**Cause.** `ListEnd` replaces a lost page only at the committed end.

**Fix.** A list is [repaired when it is opened](../salvaged-lists.md). Every lost part past the end is unlinked.

**Tests.** `SalvagedListsTest.aTransactionAppendsAcrossALostPageThatWasPastTheEnd`, and `ListAfterSalvageTest` with real nodes and the real command.
