# tester-client-10: the example rejected the repeat of its own request

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** `POST /sailings` answered 503 during an outage. The same request then got 409, though its sailing had been added.

**Cause.** `Timetable.add` did not look at the sailing that it found.

**Fix.** Finding the same sailing is a success. One that differs, if only by slots that were booked meanwhile, is shown in the 409. To ignore the slots
would confirm a request for more than the sailing ever had.

**Tests.** The example's `ShipmentsTest.addingASailingCanBeRepeated`.

**Cost.** None.
