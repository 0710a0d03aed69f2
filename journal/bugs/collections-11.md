# collections-11: three rules for changing a record failed

**Status.** Fixed.

**Found by** review.

**How it showed.** An enum's constant that was renamed without `@HeapName` passed `declare`, and older objects could not be read. A string that was added to a nested record was null, and not empty. And after `float` was widened, an older program's `compareAndSet` failed with the value that it had just read.

**Cause.** The heap did not know an enum's constants. A nested record took a missing component for null. A shard compares what is stored, and the program had rounded that.

**Fix.** An enum has a line in the registry of types, and so has one in a map's or an index's key. Of two versions, one must have all the other's constants. A missing string or `byte[]` is empty. A `compareAndSet` of a field that may be read rounded, if it does not match exactly, compares again in a transaction.

**Tests.** Four in `ChangedTypesTest`.

**Cost.** The registry's format, and an enum counts among the declared types. A constant can no longer be taken out. A `compareAndSet` of a `float` or a `BigInteger` that fails takes a read more.
