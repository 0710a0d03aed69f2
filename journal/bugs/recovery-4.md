# recovery-4: a directory that had been forced on without could free what the new one's programs held

**Status.** Fixed.

**Found by** review.

**How it showed.** The directory was forced on while its majority was only cut off. A program joined the forced one, and allocated an object
on a shard on the other side. The old directory's next cycle freed it.

**Cause.** A cycle asks for the roots of the programs that its directory knows.

**Fix.** A forced directory's ids jump by over a million, and its programs bring their fence to a shard before they use it (T5). A shard
whose fence is that far ahead of a cycle's gives the cycle up. The old directory can go on only by [expiring those programs](recovery-5.md),
which are then told so.

**Tests.** `ForcedApartTest.theOldDirectoryFreesNothingThatAProgramOfTheForcedOneHolds`, which fails without the fix.

**Cost.** None.
