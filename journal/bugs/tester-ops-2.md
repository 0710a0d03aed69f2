# tester-ops-2: `why` said that no named root led to an object, though one always did

**Status.** Fixed.

**Found by** a tester.

**How it showed.** A root led to a hold through a route that was replaced 40 times a second. In 9 answers of 20, `why` said "No named root
leads to it".

**Cause.** The search goes backwards a step at a time while the heap changes, and its finding nothing was stated as a fact. It is the class
of [operations-15](operations-15.md).

**Fix.** `why` states only what it has found, or that the collector has freed the object. Otherwise it says that it found no root, and why
it may have missed one.

**Tests.** `CommandsTest` expects the new words. The tester's script passed three times on the new build, but also in its one run on the
old, so that shows little.

**Cost.** None.
