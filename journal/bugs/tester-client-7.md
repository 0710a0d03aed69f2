# tester-client-7: the example confirmed a scan with no time, and then failed every later one

**Status.** Fixed.

**Found by** a tester.

**How it showed.** Each later scan of that shipment got a 500.

**Cause.** `Scan` checked nothing.

**Fix.** Its constructor refuses a missing part, as `Booking`'s does.

**Tests.** `ShipmentsTest.aScanThatLacksItsTimeOrStatusIsTurnedAway`.

**Cost.** None.
