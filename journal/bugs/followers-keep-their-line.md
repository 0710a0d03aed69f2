# followers-keep-their-line: a program that kept one object busy filled its own Java heap

**Status.** Fixed. No release had it.

**Found by** an independent reading of X17, which asked what each attempt keeps.

**How it showed.** With 64 callers replacing one immutable value, in the simulator, nothing of any transaction was collected: 74,408 of 74,473 results were still held after 7 s, and the heap grew by 55 MB a second.
The path to an early one had 158,874 steps. It would have ended in an `OutOfMemoryError`, unless the queue happened to empty.

**Cause.** A follower's `Foresight` named the commit that makes each unconfirmed object. That has its attempt, which has its own foresight, and so on to the start of the line.

**Fix.** It keeps only a flag of that commit's. A contender also lets go of its attempt as it leaves, since its timers keep it until the deadline. Results are still held for that long: 21,354 of the same 74,473.
And an attempt that has succeeded no longer asks whether its handles are confirmed. One that only read could have its answer before the commit's came, and its handles would then have thrown a `ConflictException`. That was seen only by reading, and has no test.

**A wrong guess.** The first test watched results for 1 s, and failed with the fix too. That was the timers.

**Tests.** `FollowingTest.aFollowerKeepsNothingOfThoseLongBeforeIt`. The bug is planted under this name.

**Cost.** Two small objects for a commit that may be followed.
