# unclaimed-replies-fill-view-server: a client could fill a view server with replies that it never claimed

**Status.** Fixed in 0.3.0.

**Found by** an independent check of real processes at `6d3f2db9`.

**How it showed.** A hundred connections read 1 MB objects in WRITE frames, and took the server from 110 MiB to 1,700.

**Cause.** Such replies are bounded by the shard's limit, and a view has none.

**Fix.** A read-only shard keeps at most 4 KiB of replies for a session. Every write there is refused, so a reply that is both lost and forgotten costs only a call that would have failed anyway.

**Test.** `BackupMemoryTest.aLargeReplyThatNobodyClaimsIsNotKept`.

**Cost.** None. Each loaded view still has a budget of its own for reads and watches.
