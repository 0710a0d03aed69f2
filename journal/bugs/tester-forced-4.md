# tester-forced-4: after a loss that left a map's split half done, later puts vanished

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** Maps grew while a member was behind, and their shards were forced on from it. A program that joined afterwards had puts
confirmed, and another got null for them, or the value from before the loss. Other keys were refused for ever, since "the map keeps changing shape".

**Cause.** A leaf went back to before its split, while its parent and its new sibling, on other shards, did not. When it split again, its stale
upper half was linked in over the sibling. A scan believed its fences too, and a merge would have brought its stale keys back. Where it was the
parent that went back, no leaf covered some keys. Review found a like case in indexes: an entry that only the map had lost was still found after its key had been removed.

**Fix.** Rule B10, in `Damage`. Once the cluster has had a loss, each node that is read whole, to be split, scanned or remembered, is compared with the
bounds that its parent is remembered to give it. If it claims more, or if a way stays wrong, a transaction reads both, and if they disagree the call fails
with a `DamagedException`. A merge leaves alone nodes whose fences are not their parent's. Calls on one key go on in a leaf that is too wide, until it is full.
`find` checks each entry against the map.

Cutting a wide leaf down to its bounds was considered, and is not safe. If the sibling was lost too, or the parent lost a merge, the keys beyond the
bounds are the only copy of writes that were confirmed long before.

**Tests.** `DamagedMapTest`. Five of its cases fail without the fix, and two check that a sound map is not taken for a damaged one. The tester's script passes.

**Cost.** None in a cluster that has had no loss. In one that has, for good: `find` takes a request more for each entry, and a read of a leaf that has been merged since
its parent was read takes a small transaction. The damage stays: a wide leaf fails scans, the build or drop of an index, and all puts once it is full.
