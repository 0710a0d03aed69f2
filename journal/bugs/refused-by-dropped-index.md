# refused-by-dropped-index: an index that had been dropped went on refusing a long key

**Status.** Fixed in 0.3.0. 0.2.0 has it.

**Found by** an independent check of the fixes to values, through Python.

**How it showed.** A value was too long for an index, so the index was dropped. A program that had the map open was refused for as long as it tried that value again.

**Cause.** A writer hears of a drop from the index's leaves (B7), which a refused write never reaches. It read the map's header again after two kinds of refusal, and not after this one.

**Fix.** It does so after this one too.

**Test.** `IndexPathsTest.aKeyThatWasTooLongIsTakenOnceAnotherProgramHasDroppedTheIndex`.

**Cost.** Such a refusal takes two reads more.
