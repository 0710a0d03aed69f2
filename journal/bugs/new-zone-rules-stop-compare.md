# new-zone-rules-stop-compare: `compareAndSet` never matched a `ZonedDateTime` that a JDK with other zone rules had stored

**Status.** Fixed.

**Found by** an independent check on real processes, with a control.

**How it showed.** A loop of `get` and `compareAndSet` failed 200 times of 200, with no other writer. Writing the tests showed a relative: an older program was refused when it stored a list of records with such a time unchanged, since it no longer recognised the elements.

**Cause.** The value is stored as its text, which has the writer's offset. Reading keeps the instant and applies the reader's rules, so the value that is read has another text. A shard compares bytes.

**Fix.** A comparison that fails at the shard is made again on the value as it is read, as for a widened `float`. A merge tells such times apart by instant and zone. See [Types that depend on the JVM](../declared-types.md#types-that-depend-on-the-jvm). Nothing stored has changed.

**Tests.** `ZoneRulesTest`.

**Cost.** A `compareAndSet` on such a field that returns false takes one more read.
