# collections-3: a map opened with a reordered key record, or any enum

**Status.** Fixed.

**Found by** review.

**How it showed.** A map by `Lane(from, to)` opened with `Lane(to, from)`, and gave the price of the opposite direction.

**Cause.** The header remembered only what a key's bytes were made of: `(String, String)`, or `enum`. So did an index's declaration, and `find` went by an index's name alone.

**Fix.** Both now also have the names of the record or enum and of its components, by `@HeapName`: `(String, String) as Lane(from,to)`. `find` checks its index's key too.

**Tests.** `ChangedTypesTest`, for maps and indexes. The reproduction on node processes exited with 1 before the fix, and three times with 0 after it.

**Cost.** The format of those declarations. A key's type that is renamed or moved now needs `@HeapName`, as a value's does.
