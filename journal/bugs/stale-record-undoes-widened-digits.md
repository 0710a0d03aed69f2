# stale-record-undoes-widened-digits: a stale record brought back the old digits of a widened number

**Status.** Fixed in 0.3.0. Release 0.2.0 has it.

**Found by** an independent check of [the rule for records that were read](../records-that-were-read.md).

**How it showed.** A newer program corrected a `double` in digits that an older one, with a `float`, does not read. The older put back what it had read, and the old digits returned. It took a number in a list or a map, or a correction to one that is exactly a float.

**Cause.** Only a record's own numbers were compared, and nothing was merged unless the stored value had more than the writer knows of.

**Fix.** The number itself says so, wherever it is. A value is merged if either it or the one that it replaces has more.

**Test.** `PutBackTest.norDoStaleDigitsComeBack`.

**Cost.** Once a program has met another version's data, each of its puts in a transaction flattens the nested values twice. A record with more digits is refused over the very float that it reads as, though an older program may have stored that.
