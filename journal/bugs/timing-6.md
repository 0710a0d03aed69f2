# timing-6: a contended transaction used up its deadline before it could queue

**Status.** Fixed.

**Found by** review, from the record of a torture.

**How it showed.** Of 566 refusals in one run, 400 had lost three conflicts or fewer. With a deadline of twelve attempts, 21 transfers of
989 were refused, though they seldom met.

**Cause.** A transaction claimed its objects only after four conflicts, however little time it had.

**Fix.** It claims at its first conflict if its deadline is under sixteen attempts away. Readers' locks respect claims too
([timing-1](timing-1.md)).

That test later failed for one transfer in 989, when other changes shifted its schedule. In a burst, it was refused with 171 of its 400 ms left, though the
queue was gone within 100. The turn at the front was counted as a whole one, and is now not counted.

**Tests.** `LateClaimTest`.

**Cost.** Transactions with short deadlines queue sooner, which takes a round more.
