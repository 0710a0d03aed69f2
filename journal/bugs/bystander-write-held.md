# bystander-write-held: the collector holds up a large write that has no references

**Status.** Open.

**Found by** an independent check.

**How it showed.** One program emptied four arrays of 200,000 references during a mark. Another, which never touches a reference, then wrote 140 KB of bytes. That took over 300 ms, against 2.5 ms between cycles.

**Cause.** `LeaderCollector.admitsWrite` has every frame of 128 KiB or more dropped while the barrier's queue is over a quarter full. It goes by size alone.

**Fix.** None yet. Count the references that a frame can cut, and not its bytes. Or have the barrier keep a wide object's old image and scan it in slices, so that the queue needs no defence. With the rule simply deleted the test passed, but `theCycleSurvivesADozenSuchWritersAtOnce` lost its cycle.

**Tests.** `FloodedSatbQueueTest.orMany`, which is expected to fail. The one before it makes a small write, and passes.

**Cost.** None.
