# widened-float-in-nested-key: a program that widens a float inside an index's key cannot declare that index

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** `HeapMap.open` throws `DeclarationException`. The program can still write, if it leaves the index out.

**Cause.** Keys that round to one `float` are ordered by their later parts in one program, and by the number's last digits in the other. So one program's range is not a range of the other's.

**Fix.** A search cuts its bounds off after the first such number, and takes in all keys in which that rounds alike. It then sorts each run of those by its own keys, and drops what is outside its range, as it did for a key that is only a `float`.

**Tests.** `NestedKeysTest.aProgramThatHasWidenedAFloatInTheKeyOpensTheIndex` and `WidenedIndexTest.bothSearchKeysWithFloatsInsideThemWhicheverHasBuiltTheIndex` fail without the fix.

**Cost.** Such a search reads, and holds at once, all the entries that share those first parts.
