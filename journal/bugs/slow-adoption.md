# slow-adoption: a coordinator that was slow to begin took running nodes for missing

**Status.** Fixed.

**Found by** a tester, in the fix of [recover-too-soon](recover-too-soon.md).

**How it showed.** With syncs of 600 ms, `recover SHARD --force` just after `recover 0 --force` said that it left out a node which was up, and evicted every program. Once it called a shard
empty that had two whole copies. No write was lost. At other times the second command failed, with "no coordinator answers".

**Cause.** A coordinator takes no report until the forced map is in its log, but the second that it allows the nodes ran from its election. Leases ran from then too. And the first
command returns before there is a coordinator at all.

**Fix.** The coordinator's clock stands still until it serves, except at a cluster's founding. `recover SHARD` waits up to 10 s for there to be one.

**Tests.** `SlowAdoptionTest` fails without the fix. `NewCoordinatorTest.oneThatIsStillBeingElectedIsWaitedFor` has the wait.

**Cost.** With no directory, `recover SHARD` takes 10 s to say so. On disks so slow, `recover 0 --force` may still say that it has not heard whether the recovery has begun.
