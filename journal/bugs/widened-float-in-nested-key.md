# widened-float-in-nested-key: a program that widens a float inside an index's key cannot declare that index

**Status.** Open.

**Found by** an independent check.

**How it showed.** `HeapMap.open` throws `DeclarationException`. The program can still write, if it leaves the index out.

**Cause.** Keys that round to one `float` are ordered by their later parts in one program, and by the number's last digits in the other. So one program's range is not a range of the other's.

**Fix.** None yet. It would take a scan of all that share the first parts, and a sort.

**Tests.** `NestedKeysTest.aProgramThatHasWidenedAFloatInTheKeyOpensTheIndex` is expected to fail.

**Cost.** None.
