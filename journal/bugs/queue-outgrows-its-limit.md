# queue-outgrows-its-limit: a program ran out of memory before its queue's limit refused it

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** The nodes were paused while a program with 448 MiB wrote batches of 20 KB. It died of `OutOfMemoryError`, though the queue's limit is 256 MiB.

**Cause.** A queue counted a request's length, but its buffer could be twice that. And the limit was for each shard, whatever the size of the heap.

**Fix.** A request's buffer is trimmed when the loop takes it on. All queues together get half of the Java heap, and one may hold only as much as is still free of that. So one shard that is away takes a quarter of the heap, and any number leave room for the others. Plain calls of over 1 KiB are also counted against that half from when they are made, which bounds those that wait for the loop or for a full channel. Commits are counted only in a shard's queue. Equal fixed shares were rejected, since among many shards they would refuse an ordinary burst. A client on somebody else's loop, as in the simulator, has no such budget, because a seed must not depend on the JVM.

**Tests.** `QueueLimitsTest.aShardThatIsAwayGetsOnlyItsShareOfTheJavaHeap`, `largeCallsThatWaitElsewhereAreBoundedInBytesToo` and `aRequestThatWaitsTakesLittleMoreThanItsLength`.

**Cost.** One more copy of a request whose buffer has much room to spare. A program with under 1 GiB of heap for each loop is refused sooner than before.
