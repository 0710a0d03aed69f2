# tiny-memory-accepted: a node started with 6 bytes of memory

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** `memory = 6 b` and `shard-cap = 1k` were accepted, though such a node or shard can hold next to nothing.

**Cause.** Only a size with no unit was doubted.

**Fix.** `node` and `cluster up` refuse less than 2 MiB, the size of the largest object.

**Test.** `ConfigFileTest.roomThatCouldNotHoldOneObjectIsRefused`, which failed without the fix.

**Cost.** A node with such a setting no longer starts.
