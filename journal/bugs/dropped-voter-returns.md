# dropped-voter-returns: a voter that was being dropped took part in a recovery, and a write was lost

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** B committed C's removal, and was cut off before A heard so. A and C recovered and confirmed a write. B then recovered with a snapshot of A, without it. No release had this.

**Cause.** An attempt at [restart-in-a-move-beside-zone](restart-in-a-move-beside-zone.md) counted C as having stayed. Its author and a second reader had both judged that safe, since the first recovery lacks nothing. Neither had asked whether a later recovery would wait for C.

**Fix.** The attempt is undone.

**Test.** `ProvenCopiesTest.aVoterThatIsBeingDroppedIsNotProved`.

**Cost.** That hang is open again.
