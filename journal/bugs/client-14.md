# client-14: a write landed after its program had been told that it expired

**Status.** Fixed. shards-1 is the same bug.

**Found by** review.

**How it showed.** A program was cut off past its lease with a write on its way. It joined again, read, found nothing and repeated the write, as the documents advised. Then the first one landed too.

**Cause.** The directory said EXPIRED at once, and shards were fenced only at the next cycle's TRACE. Nothing ordered a later program's read after the old one's writes.

**Fix.** Rule T5. JOINED carries the fence, sealed with the cluster's secret. A program asks nothing of a shard until that has applied it, which also waits out a write that is in the log and not yet committed. That covers a rejoin, and a new connection after `close` or `evict`, and needs no directory. After an expiry the coordinator also sends the fence to every shard at once, and `evict` answers only when all have it, or after two seconds names those that have not. No protocol can stop the write of a killed program that has not expired yet, so programming.md now says whose read settles what.

**Tests.** `LateWriteTest`, `FenceNoticeTest`, `ProgramsTest.t5AFenceThat...`. Its script passed once on the new code. That shows little, since in two runs it missed the bug on the old code too; that of [shards-1](shards-1.md) did not.

**Cost.** Protocol: two frames, and a field in JOINED. Once any program has left, a new program's first request to each shard waits for a round trip, and for a commit if the shard lacks the fence. So a shard that cannot log refuses such a program's reads too. An expiry costs an entry in every shard's log, and `evict` takes up to two seconds while a shard is away. Not measured.
