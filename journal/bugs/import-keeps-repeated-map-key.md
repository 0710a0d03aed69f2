# import-keeps-repeated-map-key: an index found a value that Java could not see

**Status.** Fixed. Release 0.2.0 has it.

**Found by** an independent check of the tools' surroundings.

**How it showed.** A `Map` that was given as pairs was stored with one key twice. Java read the last value, and an index had both. A `Set` kept repeats too. A `float` kept a double's
digits, so a `Set<Float>` could hold two elements that Java reads as one.

**Cause.** JSON was stored as it came, and not as a program would have stored it.

**Fix.** A repeated key is refused, since either value may be meant, and a set keeps one of each element. Both go by the stored form, after any merge. Arrays are exempt, since to Java
no two are equal, and its own exports must import. A `float` is rounded, and a `BigInteger` has no scale, if the heap [knows that nobody has widened it](../one-set-of-rules.md#the-heaps-notes).

An entry that 0.2.0 stored with a repeat keeps it, and its extra index key, until it is written again. Importing its export does that.

**Tests.** `ValueRulesTest`, and `ClasslessValuesTest.aSetHasEachElementOnceAndAMapEachKey`.

**Cost.** Each set and map is hashed as it is imported or exported.
