# stray-file-written-over: another program's file in a data directory was written over

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A text file named `log-20270109`, as a rotated log might be, was taken for a spare segment. The heap was unharmed. By reading, a name with 17 nines was worse: later segments would get 18 digits, and the next start would not see them.

**Cause.** `FilePool` knew its files by their names alone.

**Fix.** A file that is not a whole number of blocks, and begins with neither the stamp nor zeros, is left alone, and its name is passed over. Either sign alone could be damage to one of our own. So a stray file of an exact multiple of 4,096 bytes is still taken for a spare.

**Test.** `StorageTest.anotherProgramsFileWithANameLikeOursIsLeftAlone`.

**Cost.** None.
