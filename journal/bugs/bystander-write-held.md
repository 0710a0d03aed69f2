# bystander-write-held: the collector holds up a large write that has no references

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** One program emptied four arrays of 200,000 references during a mark. Another, which never touches a reference, then wrote 140 KB of bytes. That took over 300 ms, against 2.5 ms between cycles.

**Cause.** `LeaderCollector.admitsWrite` has every frame of 128 KiB or more dropped while the barrier's queue is over a quarter full. It goes by size alone.

**Fix.** A frame that the old rules would hold back is now read first, by `CutEstimate`. It waits only if it can cut or bring 4,096 references, counting those of any object that it replaces or moves. This only lets more frames through, and changes nothing that is replicated. Two earlier trials were not kept. With the rule deleted, a dozen wide writers lost the cycle. Letting all small frames through misses one that empties the widest object. [Wide writes still wait](wide-writes-wait.md).

**Tests.** `FloodedSatbQueueTest.orMany` fails without the fix. The script passes, but on a crowded machine, with 16.9 ms against 6.8 ms between cycles. So it shows that the wait for a resend has gone, and not that 5 ms is kept.

**Cost.** A frame is read once more while the queue is long. A program that has just flooded the queue still gets credit for one write at a time.
