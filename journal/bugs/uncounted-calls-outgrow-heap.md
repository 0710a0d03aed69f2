# uncounted-calls-outgrow-heap: a map's puts, and small writes, filled the Java heap while they waited

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program with 256 MiB called `putAsync` with values of 20 KB, and never waited. It died of `OutOfMemoryError` on a healthy cluster if the map had an index, and now and then if it had none. So did one that sent messages of 900 bytes to twelve full channels.

**Cause.** Only requests of 1,024 bytes or more were counted. A put holds its value while it reads, or waits for a split, and has no such request then. Smaller calls were bounded only by their number for each channel or shard.

**Fix.** The client has one more count, of half the heap, for all its loops together. It has the large requests, every write with 2 KB for its objects, and each asynchronous write of one key in a scope, from its call to its end. As before, there is a reserve for groups that hold little, so a put's own requests go on when further puts are refused.

To put these in each loop's count would have refused modest bursts, since a loop may have only a sixteenth of the share. Small writes are counted with no lock and no group until they take a sixteenth of the heap.

The first try allowed 1 KB for a write. The sends then took 174 MB, and the program died at its exit, probably because each was given an exception. With 2 KB they take 121 MB.

Small reads, the map given to `putAllAsync`, and what the bodies of a program's own transactions hold are still not counted.

**Tests.** `QueueLimitsTest.soAreSmallWritesWhichLeaveRoomForOthersAndGiveTheirOwnBack` and `ClientMemoryTest.putsThatHaveYetToSendTheirValuesAreCounted` fail without the fix. The cases that first showed it pass on real processes.

**Cost.** An object and two atomic additions for each small write, which was not measured. With 256 MiB a program can have about 70,000 small writes in flight, or 3,000 puts of 20 KB.
