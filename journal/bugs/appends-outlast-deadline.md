# appends-outlast-deadline: a transaction of 5,000 appends ran out of time

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** It was refused at its deadline with no rival, on a crowded machine.

**Cause.** Each append asked the cluster for the list's end.

**Fix.** An attempt remembers the end that it saw, and where its next element goes.

**Tests.** `ManyAppendsTest` counts the reads, and fails without the fix.

**Cost.** A transaction sizes the first page by the end that it saw first, so it may conflict once more if others outgrow that page meanwhile.
