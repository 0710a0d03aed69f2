# many-blocked-callbacks: over 2,048 blocked callbacks hold up the calls that are answered among them

**Status.** Open before Java 24, and fixed from then on.

**Found by** an independent check.

**How it showed.** The callbacks of 10,000 reads waited for 20 s. A blocking read on another thread took as long, and the program expired.

**Cause.** There are 2,048 spare threads. The other callbacks stayed on the loop, where each cost a hand-over of 0.1 s. All other calls waited behind them, and so did the end of the turn, which renews the lease.

**Fix.** The overflow waits in a queue of the spare threads, and new callbacks run on the loop meanwhile. A thread that takes the loop over first ends the turn. A blocked caller whose own completion is in that queue is roused, and runs it itself. So the lease is safe, a plain blocking call ends by about its deadline, and calls that are answered after the burst are served as usual. In the case that showed the bug, the slowest read still took about 5 s in both runs. That was not traced. It probably waited for credit behind the burst, whose every turn costs a hand-over once the threads are used up.

A blocking call of several steps, such as a transaction, marks each as its own (`BlockingCalls`), and its caller runs those too.

An asynchronous call that is answered among the blocked callbacks still waited in their queue. The client can't tell its callback from one that will block, except by giving it a thread. So virtual threads now empty a queue that has stood for 0.1 s, each calling the next before it runs a callback. At first they came only past the limit, but a loaded machine took over 6 s to start the 2,048. A callback stays in the queue until its thread is really running, or a blocked caller could no longer find its own when the carriers are all taken.

**What is still open** is a JVM before 24. Java 17 has no virtual threads. In 21 to 23, one that blocks in a `synchronized` block keeps its carrier, so a few such callbacks would stop all of the application's virtual threads. These were weighed for those JVMs:

- No limit on platform threads. A burst could then take all that the machine or its container allows, and the watchdog could start none to save the lease.
- To complete a future without running what is chained to it. `CompletableFuture` has no such call, and even `obtrudeValue` runs them.
- To have `get` and `join` run the completion. That serves only the client's own future, and none that is derived from it, as every typed call's is.

There the queue gains a thread every 0.1 s, so callbacks that wait for each other can't stop it for good.

**Tests.** `BlockedLoopTest.moreBlockedCallbacksThanSpareThreadsHoldUpNeitherAPlainCallNorLaterOnes`, `norACallOfSeveralStepsThatIsAnsweredAmongThem` and `norAFutureThatIsAnsweredAmongThem`. Three more pin every carrier, to stand for an older JVM. Of those, `norDoesAFutureWaitThen` shows what is open.

**Cost.** A few uses of a thread-local in each call, which were not measured.
