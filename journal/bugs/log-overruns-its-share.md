# log-overruns-its-share: after a salvage, one of a node's logs outgrows its share of the disk

**Status.** Not known to be fixed, and no test shows it now. `KnownIssuesTest` does not count this entry.

**Found by** the simulator, in seed 9008074 at `c010c704`: "a node has no room to checkpoint and trim", which S9 forbids. It fails alike on the product of `88672518`.

**How it showed.** After a salvage, one node installed 27 copies and recovered 9 groups at once, on a disk of 256 KiB that its logs shared. One log grew by 6 KB after its room was gone, and a write was then refused. Whether the node would have got going again is not known.

**Cause.** Not found. The suspects are the records that no check of room holds back, such as a recovery's.

**Fix.** None was tried.

**Test.** None. Seed 9008074 passes since the hot path's changes drew its schedule anew, with no fix. No other seed has been sought.

**Cost.** None.
