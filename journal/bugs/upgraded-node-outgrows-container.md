# upgraded-node-outgrows-container: under protocol 9 an ordinary node's Java heap could outgrow its plan

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A node with `--process-memory 1g` and three replicas got a ceiling of 559 MiB, where its plan has room for 415. With everything full, it would not have fitted its container.

**Cause.** The fix of [leases-end-smaller-nodes](leases-end-smaller-nodes.md) raised the ceiling of every node whose tables were not yet limited, and took nothing from the other parts.

**Fix.** Only a node with more members than planned gets that higher ceiling. To take the difference from the objects' share was weighed, but an upgrade would then have shrunk a full heap.

**Tests.** `CrowdedRestartTest.aNodeThatIsNewOrAsPlannedKeepsWithinItsContainer`, which failed without the fix.

**Cost.** Under protocol 9, a node with no more members than planned has only the Java heap that the earlier release gave it.
