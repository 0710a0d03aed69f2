# collections-2: a scope's stream showed a value in a state that its key never had

**Status.** Fixed.

**Found by** review.

**How it showed.** One transaction replaced a key's ticket and voided the old one. About one stream in 200 gave the key with a void ticket.

**Cause.** A mutable value was read in a later request than its leaf or page. Only `get` made up for that.

**Fix.** `Source.currentValue` reads such an entry afresh in a transaction, as `get` does, for maps and lists. One that has gone by then is left out.

**Tests.** `StreamedValuesTest`, for a map and a list. The reproduction on node processes exited with 1 before the fix, and three times with 0 after it.

**Cost.** In a scope's stream, a mutable value on another shard than its leaf or page takes a transaction with shared locks, up to 128 at once. One at the edge of a range takes one more read. Not measured.
