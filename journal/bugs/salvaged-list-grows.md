# salvaged-list-grows: after a salvage, a list's `size` can be larger than it ever was

**Status.** Not fixed, and with no test yet.

**Found by** an independent check on real processes, with a control.

**Cause.** `ListPages.goesOnAfterLost`, new in `62524ad7`, takes any later link as proof that a lost page was full. A transaction links pages before it commits. A list of 3,000 had the size 3,072.

**What is left to try.** Count only a later page that survives and has been used. No fix has been tried.
