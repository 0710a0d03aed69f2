# timed-out-sends-outgrow-heap: sends that their callers had timed out filled the Java heap

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program sent 100 KB a thousand times a second to a full channel, each with `orTimeout`. None was refused, and it ran out of memory.

**Cause.** A call's bytes were given back when its future completed, which a timeout does at once. Its request waited on until the deadline.

**Fix.** They are given back when the request ends. That also covers writes and commits whose outcome is unknown.

**Test.** `QueueLimitsTest.aCallThatIsGivenUpKeepsItsRoomWhileItsRequestWaits`. `largeCallsThatWaitElsewhereAreBoundedInBytesToo` had asserted that a cancel makes room, and now asserts that an answer does.

**Cost.** None.
