# tester-client-4: one read in a transaction froze the whole client

**Status.** Fixed.

**Found by** a tester.

**How it showed.** A transaction set the 120,000 longs of one object, and read it back. The client's loop stood still for 16 to 21 s, and
the program expired with no fault.

**Cause.** To show a transaction its own writes, the loop copied the whole object once for each of them.

**Fix.** The writes are made in place on one copy, as a shard makes them. Those that must rewrite the object stop at the limit that their
commit would meet.

**Tests.** Two cases of `OwnWritesTest`.

**Cost.** None.
