# shared-slot-keeps-garbage: two objects that a salvage has left in one slot keep each other alive

**Status.** Open.

**Found by** working out the price of [keeping both](salvage-loses-unproven-migrant.md), and by an independent reading.

**How it shows.** A salvage keeps a migrated object whose original slot has another. If one of the two becomes garbage, it stays, with all that it leads to, until the other is garbage too. Before, the migrated one was lost, which is worse.

**Cause.** One forwarder stands for both ids, and marks go by slot.

**Fix.** None was built. A mark would have to carry its generation as far as the forwarder, in both collectors and in the log's records of marks. A path that forgot to would free a live object.

**Test.** `RelinkingTest.anObjectThatHasMadeWayIsFreedThoughTheOtherIdOfItsSlotLives` is expected to fail.
