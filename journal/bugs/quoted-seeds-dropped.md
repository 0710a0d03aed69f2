# quoted-seeds-dropped: if quoted seeds are separated by semicolons, all but the first are silently dropped

**Status.** Not fixed, and with no test yet.

**Found by** an independent check on real processes, with a control.

**Cause.** `Setting` takes a semicolon after a closing quote for a comment, as the last release does.

**What is left to try.** Read an address there as a seed. No fix has been tried.
