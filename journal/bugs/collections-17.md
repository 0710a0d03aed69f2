# collections-17: `update` stored nothing if its function changed its copy and returned it

**Status.** Fixed.

**Found by** review.

**How it showed.** `update` returned a coach with seat 7 sold, and the map had none. Any component that can be changed in place would do: a `byte[]`, or a type with a codec.

**Cause.** `HeapMap.update` skipped the `put` if the function gave back the record that it was given.

**Fix.** It always stores what the function returns.

**Tests.** `CollectionCallsTest.whatUpdateReturnsHasBeenStored`. The reproduction on node processes exited with 1 before the fix, and three times with 0 after it.

**Cost.** An `update` that changes nothing is now a write, and makes a new object. Not measured.
