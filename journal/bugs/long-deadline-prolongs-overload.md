# long-deadline-prolongs-overload: with a long deadline, an overload outlasts its cause

**Status.** Open.

**Found by** an independent check.

**How it shows.** With a deadline of 60 s, 6 s at five times the capacity let in 19 s of work. Every call of the next 9 s was refused. `c0f53b60` has it too.

**Cause.** The thresholds in `LoadShedder` are shares of the deadline, with no cap.

**What is left to try.** A cap at what the default deadline allows. A loader that asks for a long deadline so that it may queue more must still work.

**Test.** `LongDeadlineTest.callsAreQuickAgainFiveSecondsLater`.
