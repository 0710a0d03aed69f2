# rebuild-stuck-beside-enough-room: a refused replica was not moved to a node that had just enough disk

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** The chosen node refused a shard of 75 MB. Another held 45 MB and had 285 MB of disk, but after twelve grace periods the shard still had two copies.

**Cause.** `PlacementPlanner.moveRefused` asked for 300 MB, by its rule of two fifths, where a node takes that copy with about 225.

**Fix.** It chooses as the other moves do since [third-host-not-used](third-host-not-used.md). The new node must still have more room than the one that refused.

**Tests.** `TightDiskPlacementTest.aRefusedMemberMovesToATightDiskAndNotBack`.

**Cost.** None.
