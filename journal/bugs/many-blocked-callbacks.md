# many-blocked-callbacks: over 2,048 blocked callbacks hold up the calls that are answered among them

**Status.** Open.

**Found by** an independent check.

**How it showed.** The callbacks of 10,000 reads waited for 20 s. A blocking read on another thread took as long, and the program expired.

**Cause.** There are 2,048 spare threads. The other callbacks stayed on the loop, where each cost a hand-over of 0.1 s. All other calls waited behind them, and so did the end of the turn, which renews the lease.

**Fix.** The overflow waits in a queue of the spare threads, and new callbacks run on the loop meanwhile. A thread that takes the loop over first ends the turn. A blocked caller whose own completion is in that queue runs it itself, within half a second. So the lease is safe, a plain blocking call ends by about its deadline, and calls that are answered after the burst are served as usual. In the case that showed the bug, the slowest read still took about 5 s in both runs. That was not traced. It probably waited for credit behind the burst, whose every turn costs a hand-over once the threads are used up.

A blocking call of several steps, such as a transaction, marks each as its own (`BlockingCalls`), and its caller runs those too.

What is still open: an asynchronous call that is answered among the blocked callbacks waits in their queue. The client can't tell its callback from one that will block, except by giving it a thread. To remove the limit was rejected, since a burst could then take all the machine's threads. The queue gains a thread every 0.1 s, so callbacks that wait for each other can't stop it for good.

**Tests.** `BlockedLoopTest.moreBlockedCallbacksThanSpareThreadsHoldUpNeitherAPlainCallNorLaterOnes` and `norACallOfSeveralStepsThatIsAnsweredAmongThem`. `norAFutureThatIsAnsweredAmongThem` shows what is open.

**Cost.** A few uses of a thread-local in each call, which were not measured.
