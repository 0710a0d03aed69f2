# nested-key-stops-older-writer: an index on a nested record that had gained a component failed an older program's puts

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A newer program added an enum to a nested record, and indexed that record. An older program's put of a new key threw `NullPointerException`. And a program that had widened a number in such a key could not declare the index.

**Cause.** The missing component read as null, which no key may have. Widths were converted only for a key that was one number.

**Fix.** Such a value has no key, like one whose whole key is null. A program that itself gives a part as null still gets the exception. To refuse the older program more clearly was weighed, but every writer is to keep up an index on an accessor.
`Widths` converts a record's bounds part by part. [widened-float-in-nested-key](widened-float-in-nested-key.md) remains.

**Tests.** Two in `NestedKeysTest` fail without the fix. So does `TwoVersionsFuzzTest`, which now has such an index.

**Cost.** A search by the key's first components does not give a value that has no key.
