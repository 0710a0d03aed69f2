# overtaken-release: a message could be acknowledged after it had been released

**Status.** Fixed.

**Found by** the [outside check](../../results/outside.md), once in 25,910 leases, with seed 7004. It was in no release.

**How it showed.** A worker released one lease of a batch, and 7 ms later began a transaction that acknowledged the whole batch. That committed, where the manual promises a `LeaseEndedException`.
So a message that had been given back never came again. The transaction's other effects happened once, and nobody else had been given the message.

**Cause.** `release` does not wait, and only the shard judged an acknowledgement. A release waits for credit like any write, but a decision passes the queue (A1).
The same program had just sent a large object, which would have used up its credit. A release that is told `BUSY` can be passed too.

The first guess was that a release is held back as new work. It is not, and two tests with a backlog of small writes passed.

**Fix.** A lease remembers that it has been released, and a transaction that acknowledges it fails before it sends a commit. To let releases pass the queue as well would have left the case of `BUSY`, and that of a commit on another loop.

**Test.** `ReleaseOrderTest`, which uses up the credit behind a paused leader.
