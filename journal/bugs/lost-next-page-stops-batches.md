# lost-next-page-stops-batches: if a salvage loses an empty page past a list's end, transactions that append across it throw `LostException`

**Status.** Not fixed, and with no test yet.

**Found by** an independent check on real processes, with a control.

**Cause.** `ListEnd` replaces a lost page only at the committed end.

**What is left to try.** Replace a lost page past the end too. No fix has been tried.
