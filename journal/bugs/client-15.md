# client-15: a `tx.create` that met a limit spoiled its transaction

**Status.** Fixed.

**Found by** review.

**How it showed.** A body caught the error and went on. Its commit failed with "declared an object and never defined it".

**Cause.** `create` declared the object before it checked the draft.

**Fix.** A `create` or `define` that fails takes back all that it declared. The old failure had also kept a failed `set` of a value with
handles from committing half of it, so that now does all that can fail before its first change.

**Tests.** `CallEdgesTest.aBodyCanGoOnAfterAnObjectThatWasTooLarge`.

**Cost.** None.
