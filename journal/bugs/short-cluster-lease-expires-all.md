# short-cluster-lease-expires-all: with a lease of under half a second, programs expired just after they had joined

**Status.** Fixed. It came with the fix of [refused-connect-leaves-immortal-program](refused-connect-leaves-immortal-program.md), and no release had it.

**Found by** an independent check of that fix, on real processes.

**How it showed.** With nodes' `lease` at 300 ms, four to six of six healthy programs expired.

**Cause.** The next renewal had been set by the 30 s that the program joined with, and stayed half a second away when the shorter lease was logged.

**Fix.** The program renews as soon as it has its own lease.

**Test.** `ShortLeaseTest`.

**Cost.** None.
