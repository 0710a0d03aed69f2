# tester-overload-1: an overload of costly writes that followed many cheap calls was hardly shed

**Status.** Fixed.

**Found by** a tester, on real processes. The fix of [false-overload](false-overload.md) caused it.

**How it showed.** After 60,000 small writes a second, a program offered writes of 100 KB at twice what got done. Calls waited for 1.2 to 4.4 s
throughout, and not for 0.2.

**Cause.** The window had room for the usual rate at the present round trip. The rate was that of the cheap calls, and the round trip held the
window's own queue.

**Fix.** That round trip is raised only by a request that had few others beside it. And once the room has only made a queue, that round trip is found again. Two lesser changes left waits of 0.9 and 2.4 s.

**Tests.** `AdmissionQueueTest.theRateOfCheapCallsDoesNotSizeTheWindowForCostlyOnes` fails without the fix. The tester's script then waited 222 ms,
and its control 235.

**Cost.** At first it forgot the usual rate instead, which deepened [tester-overload-2](tester-overload-2.md).
