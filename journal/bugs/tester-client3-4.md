# tester-client3-4: objects of a type that was lost and declared again could not have their fields set

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** A type was declared in entries that a forced recovery lost, and again before its line had been put back. Objects with its
first number could be read, but every `set`, `getAndAdd` and `compareAndSet` on them gave `WrongTypeException`.

**Cause.** A write has the shard check the object's type, and named only the type's last number.

**Fix.** For a type that was declared after a loss, a write first reads the object, and goes by the number that it has. A transaction reads
it before it commits (`TypeCheck`).

**Tests.** `AfterALossTest.programsAgreeOnATypeThatWasLostAndDeclaredAgain`, which fails without the fix.

**Cost.** One more read for each write to a field of such a type, unless its transaction has read the object.
