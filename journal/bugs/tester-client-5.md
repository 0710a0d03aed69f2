# tester-client-5: a `tx.set` that met a limit was half made

**Status.** Fixed.

**Found by** a tester.

**How it showed.** A body at the limit of new objects set a map of handles, caught the error, and committed. The field then had the new keys
with the old handles.

**Cause.** The value's bytes were written before its list of handles was made.

**Fix.** All that can be refused comes before the first change, as part of [client-15](client-15.md).

**Tests.** `OwnWritesTest.aValueWithHandlesThatMeetsALimitIsNotHalfStored`.

**Cost.** None.
