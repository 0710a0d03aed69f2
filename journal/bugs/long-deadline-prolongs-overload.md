# long-deadline-prolongs-overload: with a long deadline, an overload outlasts its cause

**Status.** Fixed.

**Found by** an independent check.

**How it shows.** With a deadline of 60 s, 6 s at five times the capacity let in 19 s of work. Every call of the next 9 s was refused. `c0f53b60` has it too.

**Cause.** The thresholds in `LoadShedder` are shares of the deadline, with no cap.

**Fix.** One more rule has no deadline in it. A queue that has been growing for a second, and would take 4 s to empty, is an overload. It can act sooner than the others only if the deadline is over 9 s.

To cap every threshold at the default deadline's was weighed, and not built. A program asks for a long deadline to ride out an outage, and its calls would have been refused after two seconds of one. So the rule applies only if the queue has never stalled, and as much gets done as before it began. An overload that begins with a stall is judged by the deadline, as before.

**Test.** `LongDeadlineTest.callsAreQuickAgainFiveSecondsLater`. `callsThatGatherWhileEveryNodeIsPausedJustWait` and `aLoaderMayStillQueueTenSecondsOfWorkAtOnce` pass before and after.

**Cost.** A loader with a long deadline and no limit on its calls in flight is refused if it goes on outrunning the cluster for over a second, as the manual has always said. What it queues at once still waits.
