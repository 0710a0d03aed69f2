# recovery-5: two programs could get one id, after the directory had been forced twice

**Status.** Fixed.

**Found by** review.

**How it showed.** The only survivor had been away for the whole of an earlier forced recovery, so it used that epoch again, and gave out
the same ids. The key goes with the id, so a shard would take the two programs for one, or the new one for expired.

**Cause.** An epoch's ids began at a fixed number.

**Fix.** They begin at a random place among 67 million. Each shard also reports the highest id of its fence, and a directory that is behind
that jumps past it, as it does for the numbers of cycles.

**Tests.** Two cases of `ForcedApartTest`, which fail without the fix.

**Cost.** A new record in the directory's log, and four bytes in a shard's answer to the coordinator. After the last of its 15 forced
recoveries a directory may have only 66 million ids left, and not 133.
