# write-held-after-clear: the collector holds up a write of one long after a burst of removed references

**Status.** Open.

**Found by** an independent check.

**How it showed.** A program emptied four arrays of 200,000 references, and when all had returned, added to one long. During a mark the add took 108 ms, against 1.7 ms between cycles.

**Cause.** One such burst fills over a quarter of the barrier's queue. `RequestHandler.isHeldBack` then drops the program's next frame, whatever it holds. Nobody tells the client when the queue has drained, so it waits for its resend.

**Fix.** None yet. Never hold back a frame that can cut only a few references, or keep old images as [bystander-write-held](bystander-write-held.md) proposes. The test passed in a trial that let small frames through. That was not kept, since a small frame can empty the widest object.

**Tests.** `FloodedSatbQueueTest.soItDoesDuringAMark`, which is expected to fail. The one before it has no mark, and passes.

**Cost.** None.
