# busy-sender: beside thousands of its own sends, a program's other calls wait for half their deadline

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** A program kept 10,000 sends in flight, which took about 90 ms each. Every read that it made on that shard took 2.5 s, while 250,000 later sends passed it. Beside as many plain writes, a read took 6 to 20 ms.

**Cause.** Sends must keep their order, so `AdmissionQueue` never holds them back. But they count against its window, which then never has room, and new work leaves only when half its time has gone.
Migrations, and transactions that write to several shards without reading, are never held back either, and may do the same.

**Fix.** [Reads and writes have credit apart](../credit.md), so sends take none from reads. Among writes, new work gets one place for every four that go to sends and commits.

**While it was open,** this said of a fix: None was tried. To keep a part of the window for new work [was tried in an overload](../overload.md#refusing-only-at-the-door), and calls reached their deadlines. To leave sends out of the count looks right,
but the same count decides when a round trip has been measured with few requests under way, and so how an overload ends. That could not be checked in time.

**Tests.** `BusySenderTest.orForTheSends` failed, and now passes. Its control, with plain writes, passes.

**Cost.** See [credit](../credit.md#what-it-costs).
