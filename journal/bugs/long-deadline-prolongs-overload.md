# long-deadline-prolongs-overload: with a long deadline, an overload outlasts its cause

**Status.** Open.

**Found by** an independent check.

**How it shows.** With a deadline of 60 s, 6 s at five times the capacity let in 19 s of work. Every call of the next 9 s was refused. `c0f53b60` has it too.

**Cause.** The thresholds in `LoadShedder` are shares of the deadline, with no cap.

**An attempt that was undone** (`f78a40e9`). It added a rule with no deadline in it. A queue that has been growing for a second, and would take 4 s to empty, is an overload. It can act sooner than the others only if the deadline is over 9 s.

To cap every threshold at the default deadline's was weighed, and not built. A program asks for a long deadline to ride out an outage, and its calls would have been refused after two seconds of one. So the rule applies only if the queue has never stalled, and as much gets done as before it began. An overload that begins with a stall is judged by the deadline, as before.

An independent check then ran a loader with a deadline of ten minutes on a healthy cluster. Of 60,000 puts in 3 s, 26,600 were refused, where the last release's client did them all in 8 s. So were 5,440 of 20,000 that were queued in 812 ms.
That is worse than this bug. The client can't tell such a loader from an overload, since both queue seconds of work that their deadline allows.

**A second attempt, not kept** ([the patch](../slow-shards/passing-the-backlog.patch)). It refuses nothing more. Once a queue has stood for 2 s, new calls pass it, one for each two old ones, while the old would still be done in time at half their pace.
The test below then passes, and so does the loader's. But a flood was no longer refused at all in `anOverloadThatFillsTheQueueIsStillShed`. Worse, a write that says "loaded" would overtake the seconds of writes that a loader had not waited for.
The manual allows that, but such programs work today. A backlog that was let in must be done first, passed or dropped, and each of those harms a program that meant to queue it.

**Test.** `LongDeadlineTest.callsAreQuickAgainFiveSecondsLater` is expected to fail. `callsThatGatherWhileEveryNodeIsPausedJustWait` and `aLoaderMayStillQueueTenSecondsOfWorkAtOnce` guard against a fix that goes too far, but did not catch this one.
