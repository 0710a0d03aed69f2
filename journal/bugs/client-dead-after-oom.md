# client-dead-after-oom: a full Java heap left calls and `close` waiting for ever

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program with 96 MB collected a map of 150 MB. The client's loop died, and the calls in flight never ended. So the large request kept its memory.

**Cause.** The steps that fail the calls need memory, and were tried once. A call that the loop had in its hands was in none of its tables. A blocked caller counted on being woken.

**Fix.** `LastSteps` frees a reserve when such a step runs out of memory, and repeats the step. That covers the end of a loop, the watchdog, a hand-over, and a future whose completion throws. `OpenCalls` knows every call that has no outcome, and those that the tables miss fail as possibly having taken effect. A blocked caller looks at its own future twice a second, and ends the call itself, as unknown, 2 s after its loop has failed. The client then [joins again](client-closed-by-brief-shortage.md).

**Tests.** `FailedLoopTest.theCallThatItHadInItsHandsEnds` and `aCallWhoseCompletionThrowsEnds`. They throw the error, and do not fill the heap, so only the program that first showed the bug exercises the reserve.

**Cost.** A reserve of 2 MiB in a JVM that has a client, or a thousandth of a larger heap, up to 32 MiB. Each call enters and leaves a concurrent set, and a blocked caller's sleep has a timer. Neither was measured.
