# report-pauses-program: a report of millions of handles makes enough garbage to pause the program's JVM

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program with the JVM's default collector held 20 million references. During cycles its JVM stopped all threads for 6 to 18 ms, and at worst 58. With that scope closed, the median round had no stop.

**Cause.** The scan was sliced, but did not wait for its marks to be sent. `ShardReport.add` queued batches without bound while two were in flight, and each grew by doubling. What is still queued must be copied in the JVM's pauses. A million handles took 16 MB before any answer.

**Fix.** The scan waits while 128 full batches are unacknowledged, and their lists are used again (`MarkBacklog`). A shard may have up to eight in flight while the others have none.

Two earlier attempts also paused the scan. The first was dropped because a slow shard then stops the scan for all, and released scopes stay listed. But the report can't end without that shard anyway, and only scopes that were open at its instant stay.
The second counted all unsent marks, and made reports slow. The likely cause is that a program's handles often lie shard by shard, so that a paused scan feeds one window of two batches at a time. The wider window is for that.

**Tests.** `RootReportTest.theirMarksDoNotPileUpAheadOfTheShard`, which counts the bytes that its thread allocates, and `aScanThatWaitsForAShardStillShowsWhatIsLetGoMeanwhile`. The check that found it saw no pause at all in 30 cycles.

**Cost.** While a report of over 262,144 marks waits for a silent shard, that loop sends no root updates, so more is left to the global collector.

With 20 million references, shard by shard, on three nodes, in three runs of four cycles each, in turn with `ecfe1019`, on a machine of 32 cores whose host was busy in the last two:

| | the JVM's pauses in a run | the longest, ms | a cycle, s |
|---|---|---|---|
| before | 12, 13, 20 | 9, 12, 16 | 2.0 to 2.2; 2.3 to 3.3; 2.7 to 5.7 |
| after | none | | 1.5; 1.6 to 1.8; 1.9 to 2.9 |
