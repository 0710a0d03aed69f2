# open-quadratic-in-keys: open read a value once for each of its index keys

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A map of 300 values with 1,000 keys each took 86 s to open. The last release took 0.2 s.

**Cause.** To rule out keys that the function does not give, `IndexCheck` read the value behind each key of the index, and worked out all its keys.

**Fix.** The pass over the map adds up the checksums of the keys, in 65,536 groups of entries. A pass over the index's keys alone subtracts them. Only the values of a group whose sums differ are read again, and up to 8 MB of their checksums are remembered. A cache alone would have been quadratic again in any map that outgrew it.

An index that is unfinished or damaged has no sums. Its pass for other keys stops when the 8 MB are full.

**Tests.** `IndexCheckTest.openTriesEachValueOnceHoweverManyKeysItHas` fails without the fix. The case that first showed it passes on real processes.

**Cost.** `open` still looks up every key. That map took 7 s, in one run on a crowded machine.
