# full-of-objects-all-is-well: a shard with no free slot refused every allocation, and `status` said that all was well

**Status.** Fixed.

**Found by** an independent check of 0.2.0, on real processes.

**How it showed.** A shard had 67,108,864 small objects, in half of its 3 GiB. It refused allocations for 45 s. `status --check` exited with 0, and the exception gave no cause.

**Cause.** A heap also refuses for want of slots, but the diagnosis and the planner looked only at bytes.

**Fix.** The slots are one more `Ceiling`: what the shard would hold with all of them in use, at its objects' present mean size. So the same causes and forecasts apply, and the exception has the same words.
The planner calls such a shard crowded or full, so that new objects go elsewhere, and adds shards when all that a node leads are so and it has memory to spare.

To lower the shard's limit to that ceiling would have been less code. But the shard would then refuse to let its objects grow, which takes no slot.

The same advice said to put objects on other shards when the full node had a member of every one. It now says to give that node's zone another.

**Tests.** `RoomDiagnosisTest.norDoThoseWithNoFreeSlot` and `GrowthTest.shardsWithNoFreeSlotAreFullAndAreGivenCompany`.

**Cost.** None.
