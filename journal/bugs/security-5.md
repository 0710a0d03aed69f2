# security-5: an absent program's reads were all served in one turn

**Status.** Fixed.

**Found by** review.

**How it showed.** Reads that had waited for the outage boundary to be forgotten all ran when it was, outside the turn's share for reads.

**Cause.** They were run by the log's waiters, and no longer counted among their program's 64.

**Fix.** They stay counted, and go back into the queue of reads.

**Tests.** `ShortTurnsTest.soAreThoseThatHaveWaitedForTheOutageBoundaryToBeForgotten`.

**Cost.** Such a read is confirmed once more.
