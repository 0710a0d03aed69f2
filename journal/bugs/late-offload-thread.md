# late-offload-thread: a shortage of threads could end a running node

**Status.** Fixed.

**Found by** reading.

**How it showed.** Only in a test.

**Cause.** Each loop started its second thread when it first had work for it, which could be days after the start. So did each queue of the disk, and the thread that sends for a busy loop. An error there ends the node.

**Fix.** A node's loop starts them with its own, and a disk starts its threads as it opens.

**Test.** `EventLoopTest.aNodeThatHasStartedNeedsNoNewThreadToOffloadWork` and `FileDiskTest.aDiskThatIsOpenNeedsNoNewThread`.

**Cost.** A few idle threads for each loop.
