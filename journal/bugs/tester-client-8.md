# tester-client-8: on a full heap, a transaction could not read a list whose last page was full

**Status.** Fixed.

**Found by** a tester.

**How it showed.** `size` and `stream` threw `HeapFullException`, and a watch of the size never gave a value.

**Cause.** A transaction made any page that was missing, even to read it, so as to have something to validate.

**Fix.** If the heap has no room, it validates that the link to the page is still null. With room it makes the page as before, since a write that followed would otherwise fail its own validation.

**Tests.** `FullListTest`.

**Cost.** None.
