# transaction-hangs-after-brief-oom: a blocking call can hang after the Java heap was full for a moment

**Status.** Fixed.

**Found by** an independent check.

**How it shows.** Threads made blocking transactions on a client with several loops, while the heap filled again and again. One thread stayed in its call, through rejoins and `close`.

**Cause.** The error can lose a callback between a call's future and the derived one that the thread waits for. The only rescue was for a call of the very loop that had failed, and a receive had none.

**The first attempt** had each caller look twice a second whether a loop had failed, or its client had closed. A call still hung if no loop failed. To repeat a lost step until there is memory for it was weighed, but a caller that itself holds the memory would then never end.

**Fix.** Each blocking call passes its deadline to its wait (`BlockedCall`). The thread wakes once after half a second, and then sleeps until that deadline. Whatever else it used to poll for now rouses it (`LongWaits`): a loop that stops, a close, or callbacks that lack a thread.

Time alone was rejected as the evidence. After a pause of the process every caller would beat its loop to the deadline, and a write would get a bare failure in place of its `outcome()`. So 0.75 s after the deadline the caller has each loop set a timer of 0.75 s, and gives up when all have fired. A receive, a wait in a body and a step that only reads are then refused. Any other call throws a `DriftwoodException` that may have taken effect.

The steps of records and collections are awaited in some fifty places that have no scope at hand. They wait for the longest deadline that any scope of the client has had, which is never too short. To hand the deadline down through derived futures fails at `allOf`, and to take it from the thread fails for a stream that changes threads.

**What it does not cover.** A future can still stay incomplete, since the JDK drops a dependent that fails for lack of memory. So can the waits that have no deadline: `heap.await`, and the lanes of a `load`, a `spread` or an index's build. Those end with the client. The manual still advises `-XX:+ExitOnOutOfMemoryError`.

**Tests.** In `FailedLoopTest`: `andSoonAfterItsDeadlineIfItsClientGoesOn`, `soDoesATransactionWhichSaysThatItMayHaveCommitted` and `andAStepOfACallOnACollection` lose a call's end. `aCallWhoseLoopIsOnlyLateGetsItsRealOutcome` and `aLongWaitThatIsAsleepEndsWithItsClient` guard the two choices above.

**Cost.** One reading of the clock and two small objects for each blocking call, which were not measured. `tx.await` of a program's own slow future is now refused after the deadline, as an asynchronous body already was.
