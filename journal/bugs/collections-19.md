# collections-19: the example's history stopped at 4,097 scans, and dropped those that came late

**Status.** Fixed.

**Found by** review.

**How it showed.** Of 4,200 confirmed scans, `history` gave 4,097. And a scan that was no later than the latest, as a repeat after a 503 can be, was confirmed and not stored.

**Cause.** `history` never asked `reachedBound()`. `record` told a repeat by its time alone.

**Fix.** `history` reads on from the bound. A late scan goes into the chain behind the latest, and `history` sorts them and leaves out repeats.

**Tests.** `ShipmentsTest.aLongHistoryIsGivenWhole` and `scansThatArriveLateOrTwiceAreEachKeptOnce`. The reproduction on node processes exited with 1 before the fix, and three times with 0 after it.

**Cost.** A repeat of an older scan takes an object.
