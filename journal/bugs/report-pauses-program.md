# report-pauses-program: a report of millions of handles makes enough garbage to pause the program's JVM

**Status.** Open.

**Found by** an independent check.

**How it showed.** A program with the JVM's default collector held 20 million references. During cycles its JVM stopped all threads for 6 to 18 ms, and at worst 58. With that scope closed, the median round had no stop.

**Cause.** The scan is sliced, but does not wait for its marks to be sent. `ShardReport.add` queues batches without bound while two are in flight, and each grows by doubling. What is still queued must be copied in the JVM's pauses. A million handles take 16 MB before any answer.

**Fix.** None yet. Pause the scan while a few batches wait, and use the batches again. The test passed in a trial that paused the scan. That was not kept, since one slow shard would then stop the scan for all, and released scopes stay listed until it has passed them.

A second attempt paused the scan while 262,144 marks were unsent, and only in a report's first 5 s. The test passed. But the script ran out of its time in both runs, where the last release finished in 142 s, at another time on a crowded machine. Slower reports are a likely cause, so it was taken out again. A cursor for each shard, or a wider window, is left to try.

**Tests.** `RootReportTest.theirMarksDoNotPileUpAheadOfTheShard`, which is expected to fail. It counts the bytes that its thread allocates.

**Cost.** None.
