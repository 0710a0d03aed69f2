# tester-kept-5: indexes that were built one by one could make an entry too large to remove

**Status.** Fixed.

**Found by** a tester. It is a hole in the fix of [collections-5](collections-5.md).

**How it showed.** A value had 480 keys of 1 KB in each of 24 indexes, each built by an `open` that declared no other. Its removal was over a transaction's limits.

**Cause.** A program can count only the keys of the indexes that it has declared.

**Fix.** B8. A build beside *n* undeclared indexes allows a value 1/(*n* + 1)² of the limits, and at least 1/256. Those shares add up to under 1.8 times
the limits, and a removal may be twice them. To refuse every such build would have broken the documented way to replace an index.

**Tests.** `UnfinishedIndexTest`.

**Cost.** A build beside one undeclared index stops, partly done, at a value with over 512 keys or 128 KiB of them. It goes on once the other is declared or dropped, as its message says.
