# left-out-forgotten: a new coordinator ran cycles beside a left-out copy whose node was silent

**Status.** Fixed.

**Found by** review.

**How it showed.** In a test. Two nodes had writes that a forced recovery had left out, and `status` said that no cycle would run ([recovery-2](recovery-2.md)). They were stopped, and the coordinator
changed. Cycles ran again, and would have freed what only those writes led to, though no operator had given them up.

**Cause.** The coordinator knew of such copies only from heartbeats, which each term hears afresh.

**Fix.** The map lists them (`LeftOutCopies.listIn`). One leaves the list when its node reports that it is gone, or an operator forgets the node. `status` names a silent one, and says that.

**Tests.** `ForcedApartTest.aNewCoordinatorHoldsCyclesForACopyWhoseNodeIsSilent`.

**Cost.** Format: a map has 6 bytes more for each such copy, and is as before with none. Availability: if such a node dies for good, no cycle runs until it is forgotten.
