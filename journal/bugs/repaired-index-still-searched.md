# repaired-index-still-searched: a program went on searching a damaged index after it had been dropped

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A salvage had lost some leaves of an index. One program dropped it, built it again and put an entry. Another, which had the map open, missed that entry in a search, though a scan in the same transaction found it. If the first leaf was lost, the map did not even open with the index.

**Cause.** A reader learnt of a drop only from the tag of a leaf, and the drop stops at the first lost leaf. `open` read the first leaf to see whether a drop had begun.

**Fix.** In a heap that has had a loss, a search reads the index's field of the header, which its transaction validates, and a write reads the header. For the drop to go on past a lost leaf is not enough: it can't reach the leaves below a damaged branch. `open` takes a lost first leaf as no sign of a drop.

**Tests.** Both tests of `LostIndexLeafTest` fail without the fix. The case that first showed it passes on real processes.

**Cost.** After a salvage, each search and each write to an indexed map takes one more round trip, to the header's shard.
