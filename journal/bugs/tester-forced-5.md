# tester-forced-5: after a loss, a running program's list kept its old size

**Status.** Fixed.

**Found by** a tester, on real processes. It is a hole in the fix of [tester-forced-1](tester-forced-1.md).

**How it showed.** A list's last elements were lost in a forced recovery. A program that had seen them was evicted and joined again, and then set an
element beyond the end. That was confirmed, and another program's `add` overwrote it.

**Cause.** A list never shrinks, so a `HeapList` remembered its size. It kept that outside the part which is opened again after an expiry.

**Fix.** All that it remembers of the heap is in that part.

**Tests.** `AfterALossTest.aListThatWasLongerInTheLostTimeTakesNoWriteBeyondItsEnd` fails without the fix.

**Cost.** A read of the list's end after each expiry.
