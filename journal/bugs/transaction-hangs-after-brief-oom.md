# transaction-hangs-after-brief-oom: a blocking call can hang after the Java heap was full for a moment

**Status.** Open.

**Found by** an independent check.

**How it shows.** Threads made blocking transactions on a client with several loops, while the heap filled again and again. One thread stayed in its call, through rejoins and `close`.

**Cause.** The error can lose a callback between a call's future and the derived one that the thread waits for. The only rescue was for a call of the very loop that had failed, and a receive had none.

**What is left to try.** Receives are now rescued too, and so are the calls of every loop of a program once one has failed. Any blocked call also ends 2 s after its client has closed. The script passes. Until a close, a call still hangs if its callback is lost and no loop fails, or if its caller begins to wait only after the client has joined again. A blocked caller would have to time its own deadline, which the layers do not yet pass to it. To repeat a lost step until there is memory for it was weighed, but a caller that itself holds the memory would then never end.

**Test.** `FailedLoopTest.aReceiveWhoseEndIsLostFailsWithAnotherLoop` and `andWithItsClientIfNoLoopHasFailed`. `andSoonAfterItsDeadlineIfItsClientGoesOn` is expected to fail.
