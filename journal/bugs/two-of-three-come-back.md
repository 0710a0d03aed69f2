# two-of-three-come-back: after all three replicas have crashed, two of them wait for the third

**Status.** Open.

**Found by** an independent check on three real nodes, at `6d3f2db9`.

**How it shows.** All three processes are killed, and two are started on their own disks. No shard takes a write until the third returns, or an operator acts. Nothing is lost.

**Cause.** No identity is left, and a recovery needs every possible member's report, since one of the two disks may be an old copy.

**What was tried.** The same as for [restart-beside-a-death](restart-beside-a-death.md), and it was not built for the same reason.

**Test.** `FarewellTest.twoOfThreeThatHaveCrashedGoOnWithoutTheThird` is expected to fail.
