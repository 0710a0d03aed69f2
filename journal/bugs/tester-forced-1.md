# tester-forced-1: after a recovery with a loss, a running program's puts went to leaves that were not in the tree

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** A map's root was split in the lost entries. A program that kept running had its later puts confirmed, and no other
program could find them.

**Cause.** Its `BranchCache` led to the leaves of the lost time, which lived on, on other shards, with fences that fitted. Any cache in a
program, or any handle, can outlive what a shard has lost.

**Fix.** Rule H5: a forced recovery that may lose writes evicts every program. The map that has the order also has the highest id that is
evicted. The directory expires those programs as it applies that map, each node that has it refuses them, and the fence goes to every shard.
A client then joins again with nothing cached, and with no older map. A recovery that is proved to lose nothing evicts nobody. This replaces
the dropping of hints at each new epoch ([tester-tools-3](tester-tools-3.md)).

What a program writes to such a leaf before the order has reached it, or the leaf's node, is part of the loss. And a split that the loss
left half done stays so, like any other transaction ([tester-forced-4](tester-forced-4.md)).

**Tests.** `AfterALossTest.noPutGoesToALeafThatIsNotInTheTree`, which fails without the fix. Its two cases of an undone move now expect the
eviction. Torture's check of leases accepts an expiry after a recovery that said that it evicts.

**Cost.** Every program loses its handles, even one that asked never to expire or never used that shard, and even if nothing turns out to be
lost. One with `neverRejoin()` stays expired. After such a recovery the map and `JOINED` are four bytes longer.
