# lost-middle-page-for-good: the elements of a list's lost middle page can't be overwritten, and a scan throws there

**Status.** Not fixed, and with no test yet.

**Found by** an independent check on real processes, with a control.

**Cause.** Only a last page is ever replaced.

**What is left to try.** Replace it. Other programs cache the dead link, and the other lost elements must not read as null. No fix has been tried.
