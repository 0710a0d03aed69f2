# long-pieces: three pieces of collection took tens of milliseconds

**Status.** Fixed.

**Found by** review.

**How it showed.** Timed by the thread's processor time, on a shard of 5 million objects. Freeing or shrinking an object of 262,143
scattered references under a local trace took 28 to 46 ms. Beginning a local collection with a full outbox took 12 to 14. And closing a
scope let go of all its transactions in one turn, which was read and not timed.

**Cause.** The local trace looked up each reference as it was told of it, at a cache miss or two apiece.

**Fix.** It notes them in a queue, shades them in slices, and can't end before it has. If the queue overflows, the pass frees nothing and
another is tried. A closed scope lets go of 2,048 transactions in a turn, and they are closed by its own flag.

**Tests.** `SweepUnderLocalTraceTest.whatOnlyAWideObjectLedToIsStillKept`, which fails if the queue or its overflow is ignored.
`WideObjectTest` and `TransactionFailuresTest.aScopeOfManyTransactionsIsLetGoOverSeveralTurns`. Once compiled, the free now takes 3 ms and
the beginning 2. [The global barrier](wide-barrier.md) is not mended.

**Cost.** Up to 5 MiB of Java heap for each shard that a node leads. A program that keeps cutting very wide objects can starve local
collection, and leave its garbage to cycles.
