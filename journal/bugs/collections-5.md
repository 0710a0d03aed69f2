# collections-5: an index with many keys for each value could never be built, and an entry could not be removed

**Status.** Fixed.

**Found by** review.

**How it showed.** Values with 30 keys of 200 bytes failed the build at the same leaf each time, over the limit of bytes rewritten by a request. A value with 1,000 keys went into a small index, and could not be removed from a large one.

**Cause.** A shard rewrites a whole leaf for each key. A build did a whole leaf of the map in one transaction, and nothing bounded a value's keys.

**Fix.** B8. A value has at most 2,048 index keys, of 512 KiB together. A step that is still too much for a request is made lighter by `SmallerLeaves`: a build halves the map's leaf, and for one value each of its keys gets a leaf of its own. A program's own transaction, `update` included, is only refused, as for any of its limits.

**Tests.** `UnfinishedIndexTest`, and `LimitsTest.indexKeys`.

**Cost.** Two new limits. Such a write takes up to a transaction for each key first, and leaves the tree with smaller leaves. An index's function runs once more for each write. Not measured.

The limits weaken no promise. No document offered any number of keys: a write to an indexed map was a transaction, under a transaction's limits. These are those
limits, applied when the value goes in and not when it can no longer come out. A `put` that replaces a value changes the keys of both, each perhaps in a leaf of its
own on one shard, and twice 2,048 is the 4,096 objects that a transaction may lock there. The bytes likewise allow for the 4 MiB that a request may rewrite. Some larger values used to go
into a small index, and are now refused, with no effect and by the limit's name. To accept them would break the promise that a key can be removed.
A build that meets such a value stops [partly done](tester-kept-3.md).
