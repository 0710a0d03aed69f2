# second-thread-shows-old-credentials: while one thread reloaded credentials, the others dialled with the old

**Status.** Fixed in 0.3.0.

**Found by** an independent check of real processes at `6d3f2db9`.

**How it showed.** After a replacement, three of four threads that shared idle `Options` failed with "TLS failed".

**Cause.** A new loop reloads first, which takes over 100 ms, but gave up at once if another thread was at it.

**Fix.** It waits for that thread, for up to 5 s.

**Test.** `CredentialReloadTest.threadsThatShareIdleCredentialsAllDialWithTheNewOnes`.

**Cost.** A connect may wait 5 s for a file system that hangs under another thread.
