# transaction-keeps-all-it-read: a transaction that read more than the Java heap holds ended its program

**Status.** Fixed in 0.3.0. It was also found as scan-in-transaction-fills-java-heap. 0.1.0 has the second cause.

**Found by** two independent checks at `6d3f2db9`, of the core and of the Java client.

**How it showed.** A program with 128 MB summed 20,000 immutable values of 8 KB in one transaction, kept none of them, and got `OutOfMemoryError` half way. The same stream in a scope needed 26 MB.

**Cause.** There were two. Every attempt that might be retried kept each reply, with no bound, for a follower (X17) or for reading ahead (X18). And the reading of a mutable object, such as a leaf,
kept the whole reply that it came in, with all that had been followed from it.

**Fix.** An attempt keeps 2 MiB of answers. Its heir asks the cluster for the rest, as it always has for what was not foreseen. That also bounds what is read ahead at once.
A mutable object that came with over 1 KiB of others is kept as a copy of its own image.

**What was weighed.** Keeping only the requests would do for X18, but a follower needs the answers, and nobody knows during the body whether it will have one.

**Test.** `ClientMemoryTest.aTransactionKeepsNoImmutableValueThatItHasRead` sums 48 MB in a Java heap of 48.

**Cost.** A copy of each such image. The replan's replies are under the threshold.
