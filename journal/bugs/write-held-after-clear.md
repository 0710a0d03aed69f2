# write-held-after-clear: the collector holds up a write of one long after a burst of removed references

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program emptied four arrays of 200,000 references, and when all had returned, added to one long. During a mark the add took 108 ms, against 1.7 ms between cycles.

**Cause.** One such burst fills over a quarter of the barrier's queue. `RequestHandler.isHeldBack` then drops the program's next frame, whatever it holds. Nobody tells the client when the queue has drained, so it waits for its resend.

**Fix.** A frame that the old rules would hold back is now read first, by `CutEstimate`. It waits only if it can cut or bring 4,096 references, counting those of any object that it replaces or moves. This only lets more frames through, and changes nothing that is replicated. Two earlier trials were not kept. With the rule deleted, a dozen wide writers lost the cycle. Letting all small frames through misses one that empties the widest object. [Wide writes still wait](wide-writes-wait.md).

**Tests.** `FloodedSatbQueueTest.soItDoesDuringAMark` fails without the fix. The script passes, but on a crowded machine, with 11.8 ms against 3.7 ms between cycles. So it shows that the wait for a resend has gone, and not that 5 ms is kept.

**Cost.** A frame is read once more while the queue is long. A program that has just flooded the queue still gets credit for one write at a time.
