# shards-1: an expired program's write landed after its successor had read that it did not

**Status.** Fixed, as [client-14](client-14.md).

**Found by** review.

**How it showed.** Two followers' disks stood still. An add was in the leader's log when its program was evicted. The successor read 0 and repeated it, and the counter ended at 2.

**Cause.** Reads wait for no disk, and nothing made the successor's read wait for the entry.

**Fix.** The shard acknowledges the successor's fence only once it has applied it, and so every entry before it.

**Tests.** `LateWriteTest`. Its script keeps the disks still until the read has returned, which now rightly waits for them. A copy that frees them after 1.8 s showed the bug on the old code, and not in one run on the new.

**Cost.** See client-14.
