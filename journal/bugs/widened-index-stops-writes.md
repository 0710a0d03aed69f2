# widened-index-stops-writes: a program that had widened an indexed number could not write

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Without the index its `put` threw, and with the index `open` did.

**Cause.** Both asked for exactly the remembered type of keys.

**Fix.** The key is the stored number in the index's own width, whichever program writes. An accessor of another width opens, and a search turns its bounds into the index's. An index of floats has one key for many doubles, so a search by doubles filters and sorts the entries of each key. An integer that does not fit is refused. To give all such integers the last key was weighed, but a search among them would read them all, with no sign that the index had stopped working.

**Tests.** `WidenedIndexTest.bothSearchAnIndexOnAnAccessorWhicheverHasBuiltIt` and `aNumberThatIsTooLargeForTheIndexIsRefusedUntilThatIsDropped` fail without the fix. The case that first showed it passes on real processes.

**Cost.** A search by doubles in an index of floats holds all the entries of one float at once.
