# repeated-migrate-skips-proof: a second `migrate` succeeded before the copy had its id

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A move's destination crashed after it had saved the copy, and the source was then lost. A repeated `migrate` succeeded, yet a salvage lost the object.

**Cause.** A move to where the object already is returned at once.

**Fix.** It now proves the arrival, since a program learns of a copy only from a forwarder.

**Test.** `RelinkingTest.aMoveThatFindsItsObjectAlreadyThereProvesTheEarlierOne`.

**Cost.** None.
