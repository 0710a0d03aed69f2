# report-pauses-program: a report of millions of handles makes enough garbage to pause the program's JVM

**Status.** Open.

**Found by** an independent check.

**How it showed.** A program with the JVM's default collector held 20 million references. During cycles its JVM stopped all threads for 6 to 18 ms, and at worst 58. With that scope closed, the median round had no stop.

**Cause.** The scan is sliced, but does not wait for its marks to be sent. `ShardReport.add` queues batches without bound while two are in flight, and each grows by doubling. What is still queued must be copied in the JVM's pauses. A million handles take 16 MB before any answer.

**Fix.** The scan waits while 262,144 marks are unsent, and a batch that follows a full one is made at its full size. An earlier trial that paused the scan without limit was not kept, since one slow shard would stop it for all, and a late report ends a lease. So the scan waits only in a report's first 5 s. After that, marks pile up as before, and that part is open. A cursor for each shard, or a wider window, is left to try.

**Tests.** `RootReportTest.theirMarksDoNotPileUpAheadOfTheShard` fails without the fix. `norIfTheReportTakesLong` is expected to fail. The script ran out of time in two runs, on a crowded machine. That slower reports had a part in that is not ruled out.

**Cost.** A report of millions of handles can take up to 5 s longer.
