# tester-types-3: the first call to meet a line that had been put back could give `WrongTypeException`

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** A schema was declared after a loss, and before its type's lost line was put back. Its first `tx.set` on an old object said
that the object was of another type. A repeat succeeded.

**Cause.** The number was met on the client's loop, which can't wait for the registry. It began to read that again, but answered from the old reading.

**Fix.** A commit's check, the asynchronous calls and `receive` wait for a reading that begins after they have met the number
(`Redeclaring.lookUp`). What can't wait, such as `Schema.decode` in a callback, is refused until the registry has been read for that number.

**Tests.** `AfterALossTest.aCallWaitsToLearnOfALineThatWasPutBack`, which fails without the fix.

**Cost.** Such a call needs the roots' shard, as a blocking one already did, each time that it meets a number whose line is not back.
