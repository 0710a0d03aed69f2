# tester-programs-2: a record could be taken out of a sealed interface

**Status.** Fixed.

**Found by** a tester

**How it showed.** `declare` passed, and after the deploy stored objects that held the missing record could not be read. Renaming it did the
same.

**Cause.** The fix of [collections-11](collections-11.md) gave the registry an enum's constants, and not a sealed interface's records, which
are stored by name in the same way.

**Fix.** A sealed interface has a line like an enum's.

**Tests.** `ChangedTypesTest.aSealedInterfaceMayGainRecordsButNotLoseThem`.

**Cost.** Each sealed interface takes one of the heap's type numbers. In a heap from before this fix, the first declaration is the one that
later ones are held to.
