# status-overfull-in-restore: status called nearly empty nodes overfull during a restore

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** While a restored cluster waited for a node, `status` said that node 1 held 615200% of its memory, or that room was short on a node that had never started.

**Cause.** A restore's plan lists each node with no memory, since it knows only addresses. The status took that 0 for a limit until a coordinator had put the node's own figure in the map.

**Fix.** The status gives the memory that a node itself has reported. A node that has never reported is no ceiling for its shards, and its memory is shown as a dash.

**Tests.** `StatusOfAFoundingTest.aNodeThatThePlanListsWithNoMemoryIsJudgedByItsOwnReport` and `RoomDiagnosisTest.aNodeThatHasYetToSayWhatMemoryItHasIsNotFull` fail without the fix.

**Cost.** None.
