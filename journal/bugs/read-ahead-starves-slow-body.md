# read-ahead-starves-slow-body: after one loss, a body that thinks before it reads never committed

**Status.** Fixed in 0.3.0. It was new in 0.2.0, and was also found as retry-reads-too-early.

**Found by** two independent checks at `6d3f2db9`, of the core and of the Java client.

**How it showed.** A body thought for 700 ms, and then read and set eight counters within a few. A rival wrote one every 200 ms. After one lost attempt, every later one lost. With seven counters the second won.

**Cause.** X18 makes the last attempt's reads before the body begins. So the window for a conflict grew from the body's last milliseconds to all of it.

**Fix.** What is read ahead lapses after eight times as long as it took to read, which is the least that reading ahead can save. The body then asks the cluster, as a first attempt does.
And the body waits for it no longer than the attempt before took in all, so a silent shard that the retry does not need can't hold it up.

**What was weighed.**

| | |
|---|---|
| Delete X18 | A review found that 100 puts in a transaction then made 17 to 34 a second against 20 to 36, and missed five times the calls |
| Read ahead at the body's first read | A body that reads one thing, thinks, and reads the rest starves as before |
| Stop after an attempt that read ahead has lost | Large transactions lose often, and are the ones that gain |
| Only for attempts with 16 writes or more | It moves the threshold, and leaves the bug beyond it |

**Test.** `FollowingTest.aBodyThatThinksBeforeItReadsIsNotStarvedByReadingAhead`. The bound on the wait has no test of its own.

**Cost.** A look at the clock for each read of such an attempt, and one timer.
