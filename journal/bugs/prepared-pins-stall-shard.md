# prepared-pins-stall-shard: a cycle takes all of a wide prepared image's references in one step

**Status.** Open.

**Found by** an independent check.

**How it showed.** A transaction replaced two arrays of 200,000 references on two shards, about four times a second, while cycles ran. The collector held a loop for 51 and 59 ms, against 3 ms with a transaction for each array.

**Cause.** TRACE takes every prepared transaction's pins at once (`ShardCollector.obey`). For a new image, `EdgeWriter.forEachNewRef` compares each field with the old one. A local collection begins in the same way.

**Fix.** None yet. Copy a wide prepared image's references unread to the unsorted cuts, as G11 does, and have a local pass wait for the decision.

**Tests.** `PreparedPinsTest.veryManyAreLeftToSlices`, which is expected to fail. It counts what TRACE sorts one by one, and can't see the comparisons, so a fix must also be timed. It does not cover the local pass.

**Cost.** None.
